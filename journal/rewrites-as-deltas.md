# Small rewrites as deltas

**The problem.** A `tidewater` run changes the first line of two files. It sent both whole to three stores each, and waited for a
sync at each: 17 KB and up to six calls, for about ten new bytes. A stand-in that logged 48 bytes in their place had halved commit latency,
but its reads applied nothing.

## The options

| way | a read | applying the log | why not |
| --- | --- | --- | --- |
| an `EDIT_FILE`, as for merged files | the body and every edit since, or a checkpoint | one row | It merges where a rewrite must conflict, has no hash, and its content does not come with a lookup. Reads slow down until a checkpoint |
| splices against the previous version, which each store applies and writes whole | as before | a read, a write and a sync for each file | It saves the network and nothing else. A damaged body would stop the log |
| **splices against the last staged body, replaced at each rewrite** | one body and one delta | one row, and no body is touched | Chosen |

The first two were reasoned, and not built. In the third, the mutation is still a `PUT_FILE` with a size and a SHA-256. The chain of hashes already left out where a
body is kept, so conflicts, hashes, history, revert, costs and backups needed no change. What did change:

- **Collection.** Several rows of one path now refer to one body. It goes with the last of them.
- **Imports** may hold no delta. A chunk that is never published is deleted, and must not take a live base with it.
- **A hot file** with no rule still travels whole, so that the leader can hand it to the next holder.

The worker does not have the base, only the previous version and its delta. That is enough: it compares the two versions, and maps what they share back
through the old delta. So each delta keeps a subset of the bytes that the one before kept, and **any earlier version can stand in for the base**. A store therefore
sends a client that has one only the delta. We had not planned that.

The price is that a delta is logged whole each time. It stops at 512 bytes, and then the file is staged. A file that changes in one place never gets there.
One that gains a line of 40 bytes each time is staged every twelfth time.

## What it gains by itself

`tidewater --scale 0.05 --rate 400 --agents inline` with 24 stores and 18 workers, one run each on a busy machine, so trust the counts. All but the last two are for each commit.

| | syncs at stores | bytes to stores | their switches | their CPU, ms | commit p50, ms | p99 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 5.44 | 21,750 | 280 | 14.2 | 15.1 | 58 |
| 27db56f | 0.06 | 5,127 | 205 | 11.8 | 7.9 | 34 |

What is still staged is the 2% of runs that create a file. Most of the remaining CPU was [the log waking every store](many-stores.md).

## What failed

**The first search made other writes slower.** After the common start and end, it looked for seven anchors from the new text in the old with `bytes.Index`.
On text that takes 1 µs each. `commit-path` replaces its files outright, and spent 4% of its workers' and stores' CPU finding that out.
One pass with a small table of words (08a4f69) replaced it.

| `BenchmarkMake`, µs | a line of 2 KiB | of 64 KiB | 2 KiB replaced | 64 KiB replaced |
| --- | ---: | ---: | ---: | ---: |
| anchors | 0.6 | 6.3 | 8.3 | 15.8 |
| a table | 0.4 | 4.6 | 1.2 | 1.8 |

**The simulation hardly reached it.** Its files were a few bytes long, and 300 seeds sent 65 deltas. A kind of run that rewrites two larger files made that 1,119.

**Not done.** A file over 64 KiB does not come with its entry, so the branch may not have its old bytes, and it is always staged. The format allows a base of 1 MiB.
