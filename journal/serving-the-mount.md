# Serving the mount from one loop

## The problem
`grep -r` over 20,000 files of 4 KiB should take at most 10 times as long as on a local disk (0.16 to 0.19 s here), and a second one twice as long. Every name must reach the branch once, to be recorded, so READDIRPLUS is out and the first pass costs at least a lookup and a read for each file.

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

## Where it stands
On a local cluster, with a load average of 65 to 245 from other work:

| | mount | local disk | ratio | target |
| --- | ---: | ---: | ---: | ---: |
| first `grep -r`, warm worker | 2.8 to 4.3 s | 0.16 to 0.21 s | 13 to 27 | 10 |
| second | 0.19 to 0.36 s | the same | 1.1 to 2.2 | 2 |
| `go build` of this module, vendored, with a warm cache (2 pairs) | 6.0 s | 4.7 and 5.3 s | 1.28 and 1.15 | 1.3 |

The first pass misses its target. In a profile the handlers are 15% of the worker's time, and the rest is system calls, lingering and wake-ups, so only fewer round trips would help. The untried way is READDIRPLUS with entries that have already expired: lookups would still arrive and be recorded, but the inode would exist, so one request could both record a file and push it.

## A deadlock on SIGKILL
A worker can be killed while one thread holds a program's request and another waits, inside an invalidation, for a lock that this program holds. The waiting thread keeps the FUSE device open, so neither process ever dies. It did not happen on Linux 7.3, and did on 6.1. The launcher now aborts its sandboxes' connections when the worker dies. Without that, `TestWorkerCanDieInTheMiddleOfAnInvalidation` hangs on 6.1.

Planted bugs: skipping either kind of invalidation, and recording what is fetched ahead, each fail a test.
