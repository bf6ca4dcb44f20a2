# What grows faster than its job

`go test ./e2e -run TestGrowth -v -growth 1,10` times each command on a workspace of 30,000 files with 2,000 commits, and on
one ten times the size. All figures are from a shared 32-core machine at a load average of 100 to 320.

Nothing was quadratic at these sizes. One command grew with the history instead of with its answer, and four made a round
trip or several for each item.

| at scale 10 | before | after (847e360) | what changed |
| --- | ---: | ---: | --- |
| `log` of a quiet directory | 646 ms (104 ms at scale 1) | 52 ms (44 ms) | see below |
| `revert` of 5,000 files | 6.4 s | 0.38 s | three branches prefetch 128 paths at a time |
| `apply` of 5,000 files | 2.9 s | 0.14 s | the same, with two |
| `diff` of a dry run of 5,000 files | 2.0 s | 0.22 s | lookups in groups |
| `export --git` of 20,000 commits | 192 s | 110 s | 12 diffs are asked for ahead |

`export --git` remains the slowest. It sends git the whole of a merged file for each commit that edits it, which is quadratic
in that file's history. A history of small files alone went at 800 commits a second. Reading `ls` showed that each page listed
the whole directory again. That would have appeared only above 400,000 names, and a page now starts where the last ended.

## The log of a directory

It scanned every commit, so at 4,000 commits a second an hour of history would take minutes. An index of commits by
directory would add a row for each ancestor of each change, on the commit path. But the stores already keep each name's last
version, removed names too, and that is an index for any directory small enough to list. Above 10,000 names or 256
directories the scan is still used. A large directory that nobody changes is therefore still slow.

## Verify's memory

Verify kept a record of every row that a replica should hold: two for each run and one for each change. Sums of digests need no
memory, but say only that something differs. Buckets by name would have lost the promise to name the earliest wrong version, so
the buckets are spans of versions, and a second replay remembers one span. A sound cluster is still read once.

The log leaves out what an edit's splices read, and adding it would have changed a stored format. Instead the worker lists those
entries among the commit's reads. Entries that an equal change may excuse cannot be listed, or they would conflict.

## A worker's memory

Each branch had limits, but 1,024 of them could each hold 256 MiB of drafts and as much of a reply. Making large work wait for a
worker-wide semaphore was rejected, since an agent that never reads its reply would hold it against everyone. A shared pool that
refuses has the same fault unless it knows tenants. So `internal/memory` refuses only a tenant that holds more than an equal part.
