# The mount's floor

## The problem
After [a-fast-mount](a-fast-mount.md), real tools took 3 to 17 times the disk's time. The targets were 5 for `git status`, `rg` and `stat`, 2.5 for `tar`, and 1.5 for a cached build, large reads and writes.
**Only the large read comes to its target, at 1.2 to 1.54 times, and only in a sandbox that is used again.**

**Method.** Go's source, 11,478 files, on eight otherwise idle cores of a 32-core virtual machine with Linux 7.3. Its other cores were overloaded, and trials differ by a fifth.
Times are wall ms for a new run on a warm worker, medians of five.

| | disk | before | now, in a new sandbox | now, in one that has read the files | requests |
| --- | ---: | ---: | ---: | ---: | ---: |
| `stat` of every file | 42 to 54 | 658 | 610 | 539 | 15,500 |
| `git status` | 34 to 37 | 410 | 282 | 283 | 15,900 |
| `rg` | 36 to 39 | 624 | 346 | 296 | 20,700 |
| `tar c` | 211 to 213 | 997 | 1,030 | 917 | 17,600 |
| a cached `go build` | 92 to 100 | 247 | 231 | 205 | 5,600 |
| read 500 MB | 92 to 126 | 332 | 296 | 164 | 500 |
| write 500 MB | 137, 161 | 646 | | 432 | 500 |
| write 50 MB in 4 KiB calls | 56, 58 | 592 | | 409 | 12,800 |

The column for a new sandbox is a reused one with the keeping of inodes switched off. [performance.md](../docs/performance.md#real-tools) has a series on four cores.

## What a round trip costs at best
A server in C that does no work answered 10,000 first lookups (`tools/roundtrip.c.txt` at 79a1acc1). The disk's `stat` takes 4 µs a file, so the target allows 15 µs a request, with the program's own work.

| server | µs a lookup |
| --- | ---: |
| sleeps between requests | 81 |
| polls, as ours does | 26 to 35 |
| moves to the program's CPU, also with a short time slice or `SCHED_BATCH` | 121 to 126: the kernel moves the woken program to an idle CPU nearly every time |
| the same, at `SCHED_IDLE` while it replies | 18 to 25 |
| polls, and a thread at `SCHED_IDLE` on the program's CPU writes the reply | 15 to 22, and one trial of six never ended |
| both pinned to one CPU | 18 |

Ours takes about 35. Neither idle design was built into the worker, since neither reaches a target. The first needs a privilege, and a starved thread of Go's would stop the collector, and so every tenant.
The second keeps a second core busy. Both gain only where cores are idle, and workers are usually short of them.

## Kept
Each was switched on and off in one binary, in turns, except where the row says otherwise.

| change | by itself |
| --- | --- |
| **Up to three goroutines write replies** while requests are waiting. Waking a program takes the writer about 12 µs | `git status` 433 to 267, `rg` 617 to 341. With the next row, one sender gave 302 and 369, and three 253 and 318. The worker's CPU for a run stayed within 5% |
| **A busy device leaves Go's poller.** [That was once done](serving-the-mount.md) with a second descriptor, and went when descriptors ran short. Now the one descriptor is reopened | 4 KiB writes 598 to 495, `stat` 703 to 617, `tar` nothing |
| **An append is answered once its room is set aside,** and written while the program prepares the next. A full disk still fails the write. A disk error fails the run | 500 MB 625 to 445, 4 KiB writes 598 to 448 |
| **A sandbox keeps the inodes of large files,** under names that no program can reach | read 500 MB 271 to 155 and 132, on three busy cores. The worker's CPU fell from 232 ms to 18 |
| **And those of small files** | the first table's last two columns. The worker's CPU fell by a fifth for `tar`, a quarter for `rg` and a third for `go build` |
| Pushing goes on if a READ comes within 16 lookups, not one | `rg` made 573 READs in place of 1,801, in separate trials. Its time, 368 to 340, is within the noise |
| Committed bytes go from the cache to the kernel with no copy | not timed alone. The copy was 14% of the worker's samples in a large read |
| A name with an extension costs no look into `/proc` | not timed alone. Those looks were 7% of the worker's samples under `tidewater` |

One goroutine still reads and handles every request, so nothing that orders a change against the kernel's caches had to be rethought. Only a push can be overtaken, and the next request about its file waits for it.

**Kept inodes help only a sandbox that is used again:** scripts, retries, and the commands of an open branch. An agent that has used its network, and a check, get new sandboxes.
Directories are still swept, so every name is looked up and recorded again. The pool used to discard a sandbox that held over a sixteenth of its memory limit, and now leaves cached files out of that.

Planted bugs each fail a test: caching a written file, ignoring the hash, keeping an inode for a forecast that no longer holds, a reply that overtakes a push, and ignoring a failed append.

## Tried, and not kept

| trial | gain | why not |
| --- | --- | --- |
| direct I/O for the descriptor that creates a file (79a1acc1) | write 500 MB in 218 against 385, which is 1.5 times the disk. None for 4 KiB writes | see below |
| decoding lookups without go-fuse; a deeper queue for senders; polling without rests | none: `rg` 348 to 367 against 340, `git status` 268 to 308 against 291 | |

A direct write drops the file's last page, and then raises its size. That is [the sequence that once gave readers zeros](pausing-a-sandbox.md), and the worker cannot tell whether anyone else has the file open.
We did not reproduce it here, in 200,000 appends beside readers, so that is from the source of 6.12. It also leans on that kernel's dropping of pages after the write, which was not checked in older ones.

These were judged from the source, and not built:

- **Passthrough** needs root and Linux 6.9. `fuse_file_io_open` fails any other open of such an inode, so every open would need a request: a second round trip for each small file, on every pass. The worker would also not see writes, to hold them to the quota.
- **Listings with attributes.** The kernel does mark an entry's first use, by clearing `FUSE_I_INIT_RDPLUS`. But that shows only as one bit of the directory, and testing it clears it. An exact record would still take a round trip for each file, and would come after the read, too late for a reservation.
- **A machine's settings.** FUSE over io_uring, `fuse.wake_here` and the guest's halt polling were all off for the whole machine, and were left so. Each aims at the wake-up, and none was measured.

## `tidewater` with a mount
The goal was half of 0.3's CPU, and it is missed. Clusters ran side by side on three busy cores, at `--scale 0.008`.

| ms for a landed run, two pairs | the worker | the whole cluster, with its agents |
| --- | --- | --- |
| these changes, against the same commit without them | 8.2 / 8.8; 8.5 / 8.9 | 32.4 / 33.3; 32.6 / 32.8 |
| 6faaee8d, against 0.3 | 8.5 / 8.4; 8.2 / 8.1 | 33.8 / 31.3; 32.7 / 30.9 |

A run makes 37 requests, of which 23 are lookups. In a profile the mount took about 3 ms of the worker and 1.5 of the agent, out of 27. So a free mount would save a sixth.

## Wrong guesses
- That a round trip on one CPU takes about 5 µs. With a new inode it takes 18 here.
- That large transfers were limited by the worker. The program's own CPU makes the pages, 4 KiB at a time, and that alone takes twice the disk's whole time.
- That a test can count on cached pages. The kernel took some back within a second, in one trial of twenty.
