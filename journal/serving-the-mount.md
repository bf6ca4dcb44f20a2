# Serving the mount from one loop

## The problem
`grep -r` over 20,000 files of 4 KiB should take at most 10 times as long as on a local disk (0.16 to 0.19 s here), and a second one twice as long. Every name must reach the branch once, to be recorded, so a listing cannot carry attributes, and the first pass costs at least a lookup for each file.

## What was tried
Three runs each on a branch in memory, on 32 virtual cores with a load average of 11 to 16.

| server | first | second |
| --- | ---: | ---: |
| go-fuse's own, with blocking readers (155b40f) | 5.6 to 8.0 s | 2.4 to 2.9 s |
| one goroutine that lingers for 100 µs after a reply | 2.0 to 2.6 s | 0.84 to 0.94 s |
| the same, pushing small files into the kernel's cache (154cc7e) | 2.2 to 2.4 s | 0.22 to 0.29 s |

- **Waking a thread costs more than answering.** A round trip fell from about 120 µs to 35 µs once the server stopped sleeping between requests. One goroutine loses nothing, because a branch serves one call at a time, and an idle mount now holds no thread. Lingering is charged to the tenant, and backs off when it does not pay.
- **The wrong guess** was that no-open mode alone makes the second pass free, as it did in [the research](research.md). That mount was read-only. On a writable one the kernel distrusts the access time after every READ, even with `noatime`, so the next `fstat` is a request. Storing the content from a GETATTR takes the READ's place and avoids that.
- **Fetching ahead.** On a cluster, each lookup was also a call to a store. The branch now fetches 64 listed names in one call, and records each only when it is asked for.

## One request for each file
That left two round trips a file, and 13 to 27 times the local disk's time. In a profile the handlers were 15% of the worker's time, so only fewer round trips could help. Content can be pushed only into an inode that exists, so a listing now makes placeholder inodes whose entries have already expired. The lookup still arrives, and records, pushes and describes the file at once.

A placeholder with size 0 would not do: the push grows the file, and the kernel then discards the lookup's attributes. The true size has not been recorded. So a placeholder claims 128 KiB, the push is padded to a whole page, and the lookup cuts the file to size.

Four clusters side by side, taking turns, five greps each, with a load average of 240:

| server | first `grep -r`, median (range) | the worker's CPU, median |
| --- | ---: | ---: |
| a lookup and a GETATTR for each file | 2.65 s (2.24 to 2.99) | 1.58 s |
| placeholders: 22,220 replies in all (cde4d96) | 2.02 s (1.88 to 2.51) | 1.22 s |
| also a wider fetch, one-shot polling and raw system calls (06ea484) | 2.15 s (1.91 to 2.43) | 1.26 s |
| the same, lingering for 400 µs | 2.39 s (2.37 to 2.75) | 1.53 s |

Go's poller and monitor thread were 30% of the profile, so keeping the device away from them looked like a sure gain. It gave none, and was removed. The wider fetch stayed, because it makes one call to the stores for a directory of 100 files instead of four.

## With placeholders
`TestCost` in `e2e`, nine greps each, with a load average of 165 to 287 from other work:

| | before | now | ratio to local disk now, median (range) | target |
| --- | ---: | ---: | ---: | ---: |
| first `grep -r`, warm worker | 2.3 to 3.1 s | 1.4 to 2.1 s | 10.8 (5.7 to 13.7) | 10 |
| second | 0.22 to 0.49 s | 0.19 to 0.29 s | 1.2 (0.8 to 2.3) | 2 |

The local disk's own time varied from 0.12 to 0.33 s, so the first pass is at about its target and not shown to be within it. Before placeholders, `go build` of this module, vendored and with a warm cache, took 6.0 s against 4.7 and 5.3 s; it was not measured again.

## Shortening the round trip
On a quiet machine the first pass turned out to be 16 to 18 times the local disk's. A profile on five cores gave, for each file of about 80 µs:

| | µs |
| --- | ---: |
| `grep` itself, inodes included | 20 |
| `grep` waking Go's poller, which had nothing to do | 9 |
| the handler, half of it the push | 15 |
| waking `grep` | 11, and then its CPU leaving idle |
| waiting for the stores: three calls for each directory | 14 |

| server, five warm greps each, load average 50 to 600 | first `grep -r` | against local disk, median |
| --- | ---: | ---: |
| before, in three series | 1.29 to 2.14 s | 12.1, 14.2 and 12.3 |
| the poller kept away (9c939ed) | 1.18 to 1.53 s | 10.6 |
| also scouting the next directories, and priming the next file (a14ca00) | 1.04 to 1.33 s | 7.4 |

The first change is the one that was removed above. At a load average of 240 its tenth was lost in the noise, and the profile shows it plainly. Scouting and priming were measured only together. Both use what was fetched ahead, and record nothing: a primed file is compared with the branch's at its lookup. A planted bug that skips the comparison fails a test.

On a quiet 32-core machine with Linux 6.18, `TestCost` then gave 10.6, 11.1 and 11.0 times just after an overload, and 9.6, 9.5 and 9.5 in the next run. Nine more at c9e1e75, on another such machine, gave 8.1 to 13.5 with a median of 10.7. So the first pass still misses its target by a little. The second took 1.5 to 1.7 times. `go build` of this module, vendored, with one package to compile, took 1.30, 1.40 and 1.34 times, which misses 1.3.

Timing each request of `go build -n` showed half of the difference to be calls to the stores, four for each directory, because the first two files of each were fetched alone. Directories in which many are looked up now earn the next ones a fetch at once. That took `go build -n` from a median of 744 ms to 618, over seven alternating runs on a busy machine. The whole build then took 1.20, 1.34 and 1.26 times on a quiet one.

Two ideas were rejected on paper. Serving from the program's own CPU would save the wake-up, but the kernel moves a woken program to an idle CPU unless the server has idle priority, which a thread that holds Go's locks cannot afford. Recording a whole directory once a program has read part of it would save the round trip, and would make conflicts out of files that nobody read.

## A name that go-fuse keeps
go-fuse answers for `.go-fuse-epoll-hack` in the root by itself, so that name showed a file that no branch held, and the look was not recorded. Reading its source found it. Requests now name the root by another id.

## A deadlock on SIGKILL
A worker can be killed while one thread holds a program's request and another waits, inside an invalidation, for a lock that this program holds. The waiting thread keeps the FUSE device open, so neither process ever dies. It did not happen on Linux 7.3, and did on 6.1. The launcher now aborts its sandboxes' connections when the worker dies. Without that, `TestWorkerCanDieInTheMiddleOfAnInvalidation` hangs on 6.1.

Planted bugs: skipping either kind of invalidation, recording what is fetched ahead, a placeholder that never expires and leaving the root its own id each fail a test. Placeholders were tested only on Linux 7.3.

## Zeros at the end of a growing file
On two cores, a reader that followed typed appends saw zeros in 10 of 200 runs of its test. At 63ae69d it did in 1 of 250, before each typed call also dropped the file's pages to collect mapped writes. `filemap_read` takes a page and then the size, with no lock, so a drop and a larger size can both fall in between. The likely window is a reader that wakes the dropper as it unlocks the page.

No exact fix was found then. A store raises the size before it copies, and `sendfile` needs the size raised. A pause of 300 µs between the drop and the raise, for a file that was just read, gave no failure in 146 runs. [A later entry](pausing-a-sandbox.md) replaced it.
