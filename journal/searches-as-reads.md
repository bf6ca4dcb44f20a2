# Searches as reads

**The problem.** Coding agents start by searching from the root. Through the mount that reads every file, so eight agents that edited different files
took 22 attempts, and a tree of over 50,000 files passed the read quota. A search has to depend on its result alone, and still be true at the commit point.

## Where a search runs

| option | why not |
| --- | --- |
| A copy of the tree on each worker | 400 MB at 200,000 files and 4 GB at 2M, on every worker, with every commit applied to each |
| A trigram index at the stores | Every commit would pay for it, whether or not anyone searches |
| Each store scans its own shards | chosen. It costs nothing until it is used |

A directory's ancestors are on other shards, so stores apply no ignore file. They return those that they meet, and the worker filters. It keeps the
hits from before the filter, so a changed `.gitignore` needs no new scan. Package `regexp` has no DFA, so a pattern's required literals pick
the lines, and a lazy automaton decides those of ASCII.

## The last gap

The worker can follow a result only to a version that the stores have. At 1,000 commits a second, the head has moved on when its commit arrives.
Only the last option was built.

| option | why not |
| --- | --- |
| Every writer tries the live searches on what it writes, as in HyPer | Each commit would run hundreds of other tenants' patterns, and a merged edit's writer does not know the final bytes |
| Each commit carries a filter of its trigrams, which the leader tests | It taxes all commits, and a common pattern or one with no literal needs a fallback anyway |
| Reserve the scope for the last step | Two log records, searchers that write in each other's scope deadlock, and a paused worker stops the cluster for its lease |
| The leader checks that the scope is unchanged, and on request keeps commits back for a moment | chosen |

The check is one key lookup and is all that safety rests on. The lull is only scheduling, so it needs no log, lease or recovery. Its price is that
other commits to the scope wait out one round trip to the stores, and that searchers in one busy scope land one after another.
The sixth attempt does reserve its scope, as a real `grep` would have.

`verify` scans again in full instead of replaying the changes. That is slower, 0.15 s a search at 50,000 files, but shares nothing with the code that follows.

## Printing what the real programs print

Having the real program format a sparse copy of the matches would be exact, but a listing would write every name to `/tmp`, and padding changes
what `-v` and `^$` match. So the shims print, and decline what they do not know. Rust, glibc and Go disagree about `\w`, `\b`, case and bad UTF-8.
We did not imitate each. A line outside ASCII is tried against a pattern that is wider than any tool's reading, and if that leaves doubt the real program searches that one file.

The shims were compared with rg 13, grep 3.8, git 2.39 and find on generated trees and commands (`go test ./internal/searchshim -trees 100 -seed 20`): 24,000 commands,
of which they answered two thirds. On some other seeds git 2.39 itself never ends, in `git grep -i` with two patterns.
That found these, which are now handled or declined: grep tries `--exclude` on every end of a path that it is given; rg 13 refuses a repeated
option, and maps a lone file into memory, which changes what it says of a zero byte; `git grep '('` is an operator; and `git ls-files` misreads an exclusion beside a common prefix.

## Measured

The figures are [below](#times-beside-rg). A scan beats `rg` because it opens no file and walks no directory: each costs one row and one read.
A whole listing loses, since one thread hashes, sorts and encodes every name. So does a search that matches most files.
The listing took 734 ms against 315 on a quiet machine, and 841 against 369 on a busy one. Sorting by runs, fewer allocations and a lazier collector in the shim,
measured only together and on the busy one, brought that to 546 against 348. At 2M files the benchmark's time ran out during the listing, before those changes.

On a machine with a load average near 80, and 50,000 files, the same 200 agents took 200 attempts, but the commits beside them had a p99 of 192 ms.

With the leader's check switched off for any commit that asked for a lull, 6 of 90 searchers in `TestSearchesAreCurrentAtTheCommitPoint` landed with a
stale result. The test named each, and `verify` failed.

**What it costs others.** A `grep` that is not answered, such as one in a pipe, now starts this binary first. On that loaded machine it took 22 ms, against 7 ms.

## What failed

The first version scanned again when more than 8,192 paths had changed, since a scan is then cheaper for one search. With 200 agents at once on a busy
machine, none landed in ten minutes. We did not trace it. The likely cause is that scans shared the stores page by page, so that each took long enough to leave a gap that called for
another. Gaps are now followed in strides, from a list of changes that a worker's searches share, and a scan keeps its place for 16 pages. The two were changed together.

As built, there is one lull at a time, and a rest as long after each. If the worker did not return, the rest is four times as long.

## The steps of validation, with their settings

1. Stores scan their own shards, on half of their cores at most. The worker applies ignore files and the branch's changes.
2. The worker keeps a hash for each hit. Every few seconds, and before it commits, it tries the search on just the paths that have changed.
   After an import, or a burst of 262,144 changes, it scans again. Where the run had edited a file under a merge rule before it searched, the search is tried on the merged file, [whenever another run has edited it too](bugs/search-misses-a-merged-match.md).
3. The leader sees no bodies. It commits the run only if nothing under the search's directory, and no ignore file above it, has changed since the
   version to which the worker has followed.
4. In a busy directory something always has. The leader then holds back commits to it while the worker catches up and submits again.
   It does so for one run at a time, and for half of the time at most. A commit that was parked keeps its turn meanwhile. Other commits go on.
5. Such a pause ends after 50 ms if the worker has not returned. The run's next is twice as long, up to 1.6 s, and missing eight counts as a conflict.
6. A sixth attempt [reserves](../docs/reservations.md) as much of the directory as its tenant may read before it searches, so it cannot lose. Commits there wait until it ends.

## Times beside rg

Measured on one 32-core machine with the default local cluster, on files of 2 KiB on average. Times are medians of five, or of three at 2M files, beside rg 13 on a warm local disk.

    branchyard up && go run ./internal/check/searchload -dir /tmp/tree -files 200000

| command | 200,000 files: in a run | on disk | 2M files: in a run | on disk |
| --- | ---: | ---: | ---: | ---: |
| `rg -l task77End` | 165 ms | 323 ms | 1.5 s | 3.5 s |
| `rg -ni 'TASK7+7end'` | 193 ms | 404 ms | 1.8 s | 3.9 s |
| `rg -c '\w{4}\d{6}'`, which has no literal and matches half of the files or more | 533 ms | 490 ms | 9.1 s | 4.7 s |
| `rg --files -g 'file77*'` | 80 ms | 154 ms | 0.5 s | 1.4 s |
| `rg --files`, while the machine was busy | 546 ms | 348 ms | not measured | |

A search of content is charged about 7 µs a file: 1.4 s of CPU at 200,000 files, and 16 s at 2M.

200 agents started at once, searched the smaller tree from the root, thought for a minute and edited their own file. They landed in 200 attempts, and took 22 ms from exit to commit at
the median. The 1,000 commits a second to the same tree beside them took 18 ms at the median, 77 ms at p99 and 388 ms at p99.9.
