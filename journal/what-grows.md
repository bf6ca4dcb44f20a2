# What grows faster than its job

`go test ./e2e -run TestGrowth -v -growth 1,10` times each command on a workspace of 30,000 files with 2,000 commits, and on
one ten times the size. The first table is from a shared 32-core machine at a load average of 100 to 320.

One command grew with the history instead of with its answer, and four made a round
trip or several for each item.

| at scale 10 | before | after (847e360) | what changed |
| --- | ---: | ---: | --- |
| `log` of a quiet directory | 646 ms (104 ms at scale 1) | 52 ms (44 ms) | see below |
| `revert` of 5,000 files | 6.4 s | 0.38 s | three branches prefetch 128 paths at a time |
| `apply` of 5,000 files | 2.9 s | 0.14 s | the same, with two |
| `diff` of a dry run of 5,000 files | 2.0 s | 0.22 s | lookups in groups |
| `export --git` of 20,000 commits | 192 s | 110 s | 12 diffs are asked for ahead |

Reading `ls` showed that each page listed the whole directory again. That would have appeared only above 400,000 names, and a page
now starts where the last ended. Pages of context keys and counters had the same fault. They now merge one page of each shard from
the cursor, and the last page of 250 MiB of values fell from 260 ms to 3 ms.

## The log of a directory

It scanned every commit, so at 4,000 commits a second an hour of history would take minutes. An index of commits by
directory would add a row for each ancestor of each change, on the commit path. But the stores already keep each name's last
version, removed names too, and that is an index for any directory that can be listed.

At first a directory of over 10,000 names or 256 subdirectories went back to the scan, on the guess that a large directory is in
many commits. Vendored code is not. No threshold is right for both, so the two ways now race, and only the 10,000 newest names
are kept. After 300,000 commits elsewhere, three runs each:

| quiet directory | scan (9ef6d48) | race |
| --- | ---: | ---: |
| 100,000 names | 1.7 to 2.1 s | 0.16 to 0.24 s |
| 200,000 files in 2,000 subdirectories | 1.5 to 1.6 s | 0.32 to 0.33 s |

## Exporting to git

300,000 files and 20,000 commits took 79 s on three cores. **The wrong guess** was that this went to sending a merged file whole
for each edit. Exporting version 1 alone took 50 s: fast-import finds a name by looking through its directory, so it fills one of
100,000 names in quadratic time.

| part | before | after (5f9babc) | what changed |
| --- | ---: | ---: | --- |
| the import's commit | 50 s with its checkout | 8 s without | `git mktree` builds a directory that has 4,096 changes or more |
| 20,000 small commits | about 29 s | 7.4 s | one `Replay` stream with splices in place of a `Diff` each; a file's versions go to git together, so that it stores differences |
| all, with the checkout | 79 s | 20 s | both gave the same commit id |

Writing packs ourselves would avoid fast-import altogether, but git would still hash every version whole, and it means a second
implementation of its trees and both of its hashes. It was not built.

That left a directory that gains many subdirectories, since only its own files were counted. `git mktree` for each subdirectory would
write 100,000 loose objects. So fast-import now builds each changed entry of a wide directory alone, in a commit that is thrown away, and
`ls` gives its id. Files go the same way, which removed a special case. Into a bare repository, three alternating runs on four cores:

| subdirectories | before | after |
| ---: | ---: | ---: |
| 25,000 | 3.1, 3.7 and 3.7 s | 1.2, 1.2 and 1.3 s |
| 100,000 | 51, 76 and 83 s | 3.6, 3.8 and 4.3 s |

## Import

2M files of 2 KiB, 20 to a directory, on 16 cores of a quiet machine. Three replicas write 12 GiB to its one disk.

| | 9ef6d48 | now |
| --- | ---: | ---: |
| the first import on a new virtual machine | 42.2 s | 39.7 s (15db3d3), 28.3 s (b452e45) |
| later ones, each into a new cluster | 18.4 to 18.6 s | 13.2 to 15.4 s (5f9babc); 13.6 and 17.0 s (15db3d3) |

- Growing a connection's one buffer under a backlog of 2 MiB requests was 40% of the gateway's CPU. Large frames now have pooled
  buffers of their own.
- A listing through `os.Root` looks up every name, and opening a file through it made four `fcntl` calls. The client also read
  only 160 files ahead, a third of one message, so reading and sending took turns.
- **Most of the first import's time is the machine's.** A store's system time is 26 to 30 s in it and 5 to 6 s later, and its staging
  goroutine was inside `write` in 60% of samples. A first `dd` is as much slower than a second, so the likely cause is that
  the host supplies each page of memory at its first use. Dropping bodies from the page cache would reuse pages, but the first
  agents would then read from disk. It was not tried.

## What was left

- `export` is as fast as the file system: 12.2 s against 13.1 s for `cp -r` of the same 300,000 files, on three cores. Files in one
  directory are created one at a time. It now streams a directory instead of holding it, which bounds a gateway's memory and
  gained no speed: 300,000 files in small directories took 3.9 to 4.3 s before and 4.2 to 5.2 s after, on 16 cores. The
  second figure is with 16 writers, which spent a quarter more time in the kernel. It has 8 again, and that was not measured.
- A run that reads 100,000 files costs the same for each as one that reads 10,000. `grep` lists a flat directory before it has read
  anything, so it gets no [placeholders](serving-the-mount.md), and each file takes two requests to the mount.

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

## Timing it again

How each command grows with the workspace and the history is timed from a checkout. Scale 1 has 30,000 files, of which
10,000 are in one directory, 2,000 commits, a run that writes 500 files, and a file of 10 MiB. Scale 10 needs 2 GB of disk.

```sh
go test ./e2e -run TestGrowth -v -timeout 30m -growth 1,10
```
