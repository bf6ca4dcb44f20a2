# A reply that is ready, and fewer waits for the stores

## The problem
After [serving-the-mount](serving-the-mount.md), the first `grep -r` took 10.6 times as long as on a local disk against a target of 10, and `go build` 1.2 to 1.4 times against 1.3. All figures here are from four cores of a shared 32-core virtual machine with Linux 7.3, at a load average of 40 to 300.

## Where a file's 65 µs went
Timers around each request gave 20,750 round trips for 20,000 files, so their number could not fall. The server slept before 600 to 900 of them.

| for each file | µs |
| --- | ---: |
| the handler | 9 |
| the reply's `write`, nearly all of it the interrupt that wakes `grep`'s CPU | 10 |
| until the next request: that CPU waking, and `grep` | 37 |
| the listing, in which the kernel makes the placeholders | 10 |

Trimming the handler and the calls to the stores gained 12%. Putting both on one CPU gained a third, but only by pinning the program, which it would see and pass on. **A wrong guess** was that a CPU that never halts would be cheap to wake: idle-priority spinners gained nothing.

## Each microsecond costs several
An experiment sent a reply that was encoded beforehand, after a chosen delay, and timed the whole cycle. Three greps:

| delay before the reply | a file's cycle, µs | replies written in under 2 µs |
| ---: | ---: | ---: |
| none | 39, 39, 31 | 32 to 47% |
| 1 µs | 43, 45, 37 | 12 to 22% |
| 4 µs | 49, 50, 43 | 10 to 15% |
| 15 µs | 67, 68, 60 | 1 to 2% |

A reply that comes at once often needs no interrupt, probably because the program's CPU has not yet halted. So the server now prepares the next file's reply while the program works, and only compares the request with it (a158eb1).

Replying first and calling `Stat` afterwards would be wrong: the snapshot could advance, or the branch be sealed, in between. So the branch gives a forecast, and confirms it, replies and records under one lock. It declines whenever `Stat` would have had anything else to do. That replaced the comparison of primed content. Leaving out the drop of a primed file that has outgrown a push fails a test.

## Round trips to the stores
`go build` lost its time in loading packages: 1,030 calls to the stores, one after the other.

| | waits for the stores |
| --- | ---: |
| before | 1,030 |
| a listing answers lookups (9b5f7f0) | 728 |
| requests wait together (3da1279), with `GOMAXPROCS` 4 | 506 |
| the same, with 32 | 193 |

- A listing has each file's version, which says whether the worker's cached copy is current. It also says which names are missing. It is used only at the version where it was fetched, since it is a read only of names.
- A goroutine for each request would overlap the waits too, but would cost every serial program a wake-up, and end the rule that one goroutine owns the guesses. Postponing costs one more `read`. Only that was built.
- Listing a directory whenever it is looked up would save about 250 more. It was not built, because nothing bounds the size of a listing.

## The result
`TestCost`, alternating the two binaries three times for `grep` and once for the build:

| against local disk | before (63ae69d) | after (6fce0cc) |
| --- | --- | --- |
| first `grep -r` | 13.4, 8.7, 11.1; 8.1, 10.1, 7.8; 12.6, 11.8, 8.3 | 5.8, 6.3, 5.4; 4.5, 6.8, 6.0; 6.1, 6.7, 7.8 |
| second | 1.2 to 2.2 | 1.1 to 1.9 |
| `go build` | 1.46, 1.07, 1.15 | 1.04, 1.19, 1.13 |

The build's noise is as large as its gain. In `go build -debug-trace`, loading took 579 to 923 ms before and 456 to 768 ms after, against 252 to 275 ms on disk. The later steps took the same time everywhere.
