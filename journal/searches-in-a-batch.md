# Can an agent that has searched land in a batch?

## The problem

The leader sees no bodies, so it took a passenger along only if nothing in its searches' scope had changed. Coding agents search the whole project, so every earlier change was in scope, and nearly all of them were checked alone.

## The design

The leader gives a batch's first run the passengers' searches. Its worker has every change in the batch, so it can tell (package `searchers`).

A hit depends only on its own file and on the ignore files. So the worker scans nothing: for each path that has changed since the search, and each in an earlier change, it tries the file before and after. If all of those hits are equal, the result stands.
A run whose search may have changed leaves the batch before the check begins, and lands or conflicts by itself. So do searches for times, and any that come after a gigabyte has been tried for one batch.

The passengers' scopes join the first run's own in its `Submit`. A commit that lands during the check is then followed as for any search, and costs no check. The leader makes sure that each passenger still offers the searches that were followed.

| option that was not taken | why not |
| --- | --- |
| each passenger's worker follows its own | it has the result at hand, but needs all the earlier changes, and two more round trips at each landing |
| run each search again on the check's branch | a scan of the project for each, where a batch changes a few hundred files |
| let the leader turn the batch back if a scope has changed | any tenant's commit would waste the check of a batch that has one search of the root |

## Measured

`checkedruns -changes 128 -batch 128 -search -seed 3`, on ten packages of this project, where each agent first runs `grep -rlw` on the whole tree. Each ran once, on four cores of a busy machine, with no cold checks and no violation.

| | landed a minute | checks for a landing | the checks' CPU s for a landing |
| --- | ---: | ---: | ---: |
| before | 35 | 1.52 | 4.1 |
| after | 195 | 0.16 | 0.53 |

## Tests

A property test compares each search that is let through with a new one at its place. In the simulation, half of a batch's tools search where the others write. With the comparison taken out, 4 of 60 seeds of that story fail.

## What a tester tried

A model that wrote none of this put 20 changes in a line, and behind them 20 runs whose search or read each one altered: by content, modes, links, ignore files, folders, sizes, lines, a merged file and values. Every one of those lost once, and then landed.
In [two trials with failures](naming-suspects.md#what-a-tester-tried), agents claimed words that a search had not found, some with a snapshot. No word was claimed twice.
