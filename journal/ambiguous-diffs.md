# When a change has more than one diff

## The problem

`lines` turned a rewrite into splices by one diff. A function added after a neighbour with the same last lines can be
read as going in above those lines, and the diff, which trimmed equal ends first, often read it so. A concurrent edit
to the neighbour then landed in the new function. When both sides added one block and the two diffs placed it
differently, it appeared twice. Tests with unique lines could show neither.

13,627 real merges of text files were taken from the histories of Flask, Requests, pytest, Git, Cargo, etcd, Redis,
Express and codeql-action, and compared with `git merge-file` 2.39, which merges 11,425 of them.

| | same as git | differs from git | merges what git refuses | refuses what git merges |
| --- | ---: | ---: | ---: | ---: |
| one diff | 10,656 | 23 | 37 | 746 |
| only what every shortest diff keeps | 10,420 | 0 | 0 | 1,005 |

The second row was the first attempt, and nothing was tuned on these cases. All 10,420 were also committed as two
concurrent runs on a cluster, with git's bytes as the result, and a sample of 300 conflicts conflicted there too.

## What was chosen

A line is kept only if every longest common subsequence keeps it in the same place. All shortest paths through Myers's
edit graph lie between the two outermost, so tracing those two from one table gives exactly that set. A test checks it
against the textbook table. Diff libraries return one path, which is why the search is written here.

It costs 2.3% of git's merges, each a retry, and a rewrite of a 1 MB file takes 8 ms instead of 4.

Files of equal length have one more reading, line for line. It wins if it is a shortest one, so that a column of equal
counters merges. If it is nearly as short, only what both readings keep is kept. Before, it won then too.

Past 1,024 changes among shared lines, the file is first cut at lines that are unique on both sides.

## What was not built

Copying git's choice among equal diffs would refuse fewer merges, but it is still a guess: git slides each block as
far down as it goes, which is wrong for a function added above its twin. A conflict costs a retry, and a wrong guess
costs a silent bug.
