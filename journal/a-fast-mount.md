# A faster mount

## The problem
On a warm worker the machine's own `git status` took 33 times as long as on the disk, and `rg` 24 times. The worker had every file, but made
2,587 calls to stores to learn that its copies were still true. A branch held its lock across each call, and the mount its one goroutine.

**Method.** Four cores of a 32-core virtual machine with Linux 7.3, at a load average of 40 to 110. The tools ran on Go's source, 11,478 files.
Times are wall ms for a new run on a warm worker, medians of three. Trust counts and factors of two.

## Keeping entries and listings while commits flow

| option | |
| --- | --- |
| keep listings for one run | needs no invalidation, but every run fetches every directory |
| follow the leader's changed keys, through a gateway | that feed is a hint, may have gaps, and is 0.1 s behind a new fork |
| ask a store which of many directories have changed | needs a guess at which a run will want, and saves nothing for eight scattered files |
| each reply of a store lists the paths that changed since the worker last asked | chosen, and the only one built. It adds no call |

| side by side | before | after |
| --- | ---: | ---: |
| lookups and listings for a landed run: `tidewater --scale 0.008 --agents mount`, three stores | 18.1 | 8.0, 7.5 |
| the stores' CPU for it, µs, three pairs | 3,324, 3,197, 3,456 | 2,833, 2,841, 2,882 |
| the worker's | 10,804, 9,886, 12,004 | 9,947, 10,282, 11,500 |
| `git status`, while `tidewater` lands 40 runs a second in other directories | 2,146 to 2,514 | 710 to 871 |
| `rg`, likewise | 2,827 to 3,629 | 995 to 1,952 |

**A wrong guess** was that those calls were much of the worker's CPU. In a profile the mount is now under a third of it, and Go's scheduler and monitor thread
are 27%. Pushing content with a raw system call, which does not wake that thread, gave 11,146 against 11,500 in one pair.

**What it costs.** A worker that reads hears of every change in the cluster, at 8 bytes and two probes of its cache. Estimate: 640 KB/s for each worker at
40,000 commits a second. A reply covers only its store's shards, so with many stores a short run saves few calls. Neither was measured at that rate.
On `commit-path --scale 0.05 --concurrency 256` with 12 stores, 48 shards and 6 workers, three pairs of about 16,000 commits in 10 s, the stores took 1,279 to 1,432 µs
of CPU for a commit, against 1,311 to 1,363 with no following. Workers took 1,030 to 1,098 against 1,009 to 1,033. So there it costs about 3%, and gains nothing.
An import, a store's restart, or over 8,000 changes to a shard between two reads make a worker check each item once more. It keeps the content.

Planted bugs each fail a test: ignoring a gap, an import or a listing's change, and trusting an entry that arrives after the news of its change.

## Waiting without the lock
A call that only reads now drops the branch's lock while a store answers. If anything but another such call ran meanwhile, it starts again with the lock held,
and usually finds its answer cached. That needs no reasoning about which changes matter. The mount fetches in the background, and answers other requests meanwhile.
This was not timed by itself. Changes, searches, mailboxes, context listings and calls to the leader still hold the lock.

The first version asked a file's origin whether it was cached. A check's files come from another branch, so that panicked, the read failed,
and a check that ignored the failure passed. `TestACheckPassesOnWhatLands` caught it.

## Who holds the pages

| | disk | before | now | write-back cache (82d6813) | shared inodes under an overlay (288e5c7) |
| --- | ---: | ---: | ---: | ---: | ---: |
| `stat` of every file | 48 to 104 | 1,011 | 734 | | 956 |
| `git status` | 51 to 65 | 1,863 | 406 | | |
| `rg` | 77 to 102 | 2,125 | 626 | 973 | 870 |
| `tar c` | 210 to 276 | 1,320 | 970, 1,172 | 1,879 | 1,207 |
| read 500 MB again | 66 to 101 | 1,169 | 291 | | 162 |
| write 50 MB in 4 KiB calls | 54 to 108 | 466 | 458 | 157 | 67 |
| write 500 MB | 115 to 362 | 1,418 | 816 | 690 | 379 |

The overlay's column is from a separate program with no stores or branch, under a heavier load. It was not built into the worker.
The other figures for writes are medians of five, taken in turns. A later series under more load was slower: [performance.md](../docs/performance.md#real-tools) has both.

**Both designs were rejected, because both give wrong answers.**

- With the write-back cache the kernel owns each file's size and time, and ignores the worker's. A program's append overwrote a typed one, an open file
  was cut to its old size, and a renamed file kept its time. Placeholders need a size that can be corrected, so reading trees was slower too.
- An unprivileged overlay refuses to rename a committed directory, with `EXDEV`. A refresh would also change its lower layer, which the kernel leaves undefined.
- Sharing names as well would save the lookups, but loses reads: 5,495 of 400,000 when they were found by probing afterwards. Those cases are now tests.

What was kept instead:

| change | by itself |
| --- | --- |
| up to 1.4 GiB of pages of large files, not 128 MiB, and fetching ahead of a reader | the row for reading |
| requests of 1 MiB, not 128 KiB. A busy mount then holds 2 MiB, which made [a bug](bugs/evicted-for-garbage.md) likelier | 500 MB in 854 ms against 1,143 |
| [a ready reply](a-ready-reply.md) for walks that read no content | `stat` in 734 ms against 877, which is within the noise |

Writing the spill file in the background (f188879) gave 854 ms against 816 for large writes, and 434 against 458 for small ones. It was removed.

## What is left
*Superseded by [the-mounts-floor](the-mounts-floor.md).*

Each name and each write still costs one round trip, of 35 to 60 µs here. In a profile of `stat`, the handlers were 12% of the worker's time, and the rest was
waking the program's CPU and waiting for it. With both on one CPU, `stat` took 561 ms. So a walk cannot come within five times the disk's 5 µs for a file
unless a listing records its entries, which adds conflicts. Keeping inodes in a reused sandbox was not built, since one that has used its network is never reused.
