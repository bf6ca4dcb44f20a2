# Changing a file that a program is using

## The problem
A `read` that overlapped a typed append could return zeros, and a write to a mapping could undo a typed change. A wait of 300 µs made the first rare. Without it, `TestOpenFilesFollowTypedChangesOfSize` saw zeros in 3 of 200 runs and in 5 of 300, on two cores.

Harder tests showed that the wait hid little. With it, each of these failed 20 times in 20: reading a file that typed calls grow and shrink, reading while a program and typed calls both append, and writing to a mapping during typed writes.

## The options
`filemap_read` takes a page and then the size, with no lock. So a page that was dropped can be paired with a larger size at any later time. The options were judged from the source of Linux 6.12, and only the last was built.

| option | why not |
| --- | --- |
| fill the last page, then raise the size | `fuse_notify_store` raises the size before it copies |
| `auto_inval_data` | it acts when a read starts, and the reader is past that |
| direct I/O | it needs a request for every open, which would undo the second `grep -r`'s speed, and older kernels refuse shared mappings with it |
| write the new bytes through the mount | only a process in the sandbox's user namespace may open the file. And it mends growth, but not the race with a program's own append |
| a new inode for the changed file | `tail -f` would stop |
| the cgroup freezer | a worker may have no cgroups |
| `SIGSTOP` | a shell reports its job as stopped, and takes the terminal back |
| stop every thread with `ptrace`, only if the file is in use | chosen |

The kernel is first told to forget the file's name. If it then forgets the inode, nobody has the file open, and nothing is paused. The price is that `epoll_wait` and a few other calls can fail with `EINTR`, and that the worker needs `ptrace`. Where that is refused, the call fails.

## What the first version missed
- **Shrinking.** No notification lowers a size, and that was left to the next short read. But of two short reads at once the kernel heeds one, so a reader still got zeros, in at least 3 runs of 5 at 866f73d. Now the worker lists the file system's top folder, and answers itself with the inode and its size. That also removed the code for appends at a wrong size.
- **Repairs.** At 5c9f393 the size after a repair was not recorded, so the snapshot could move past it. An open file now counts as read.
- **Finding the threads.** Searching `/proc` took 15 to 45 ms a sweep with 5,000 processes on the machine, and the `children` file is not in every kernel. The search remains only for kernels before 6.11.

Typed reads used to drop pages to collect mapped writes, which would have needed a pause too. They now call `syncfs` on a descriptor that init opens once for each sandbox.

## Result
On the same two cores the first test passed 2,008 runs of 800 appends each with no failure, at 4225024 and 3cc68b2. Each case of `TestTypedCallsAreExactWhileOthersUseTheFile` passed 25 of 25. Five of its six fail without the pause. The sixth, a program's append during typed reads, was never seen to fail. Both packages' tests also passed on Linux 6.1 and 6.12, a few commits earlier.

Planted bugs each fail a test: no pause, a pause that does not wait, stopping children before parents, not reaping during an `exec`, and never letting go of a stuck `vfork`.

Three alternating runs on four cores, each the median of 300 calls from Python, with a connection for each:

| | before | after |
| --- | ---: | ---: |
| append to a file that the mount has not seen | 0.16 to 0.17 ms | 0.18 to 0.22 ms |
| to one that was just read and closed | 1.4 ms | 0.23 to 0.28 ms |
| to one that is open | 1.4 to 1.5 ms | 1.5 to 1.7 ms |
| the same, with 31 threads | 1.4 to 1.5 ms | 5.1 to 5.8 ms |
| listing the changes, once 10,000 files were read | 37 to 48 ms | under 1 ms |
| the next `grep -r` | 660 to 760 ms | 95 to 106 ms |

On two cores, with a reader that never rests, 800 appends take 2 s instead of 0.4.
