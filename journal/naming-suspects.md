# Can a failed batch say who broke it?

## The problem

A [search](searching-a-batch.md) takes one bit from each check. With 4% of 500 changes to refuse, that is about 240 checks, and their CPU alone is all that 32 cores have at the target.
But a person who reads a failed check seldom bisects: the output says where the trouble is.

## The design

Package `blame` finds the paths in a failed batch's output: a file with a line's number, or any path on a line that says `FAIL`. The worker sends the serials of the runs that change those. `train/names.go` does the rest.

| the output names | the train |
| --- | --- |
| some runs' files | probes each of those alone. The others share a new batch at once |
| two runs in a row | keeps them out of one check, and probes the second again once the first has landed. The halves of a pair are usually in one message |
| only runs that the batch is on top of | lets it keep its place, since those will fail by themselves |
| only folders, or files that over four runs edit | searches among the runs there. The others go back in the line |
| nothing | searches among all, as before |

**A name decides nothing.** A run still ends only by a check of its own, and lands only on one that has passed. A change that prints others' names costs each of them a probe.
Names are dropped while under one in eight is right, and for a run whose batches have failed eight times. Small groups are screened only while names are lacking.

Per-package results were the first idea. They would serve only Go, and say no more than `FAIL` and the package's path do.

## Options

From the model: 500 changes to ten packages, 2% bad and 4% in pairs, batches of 128, and 32 cores. A package that does not compile hides its failing tests. Each cell is checks and seconds, as the mean of eight seeds.

| the output names | nothing | files | folders | the first failure | only good runs |
| --- | --- | --- | --- | --- | --- |
| **as built** | 242, 42 | 46, 19 | 197, 35 | 137, 48 | 408, 55 |
| every name is followed | 240, 41 | 42, 19 | 192, 33 | 118, 51 | 771, 89 |
| a budget for wrong names, which each failure tops up (the next rows change this one) | 240, 41 | 42, 19 | 192, 33 | 118, 51 | 488, 68 |
| no run is named twice | | 64, 24 | | 122, 46 | 452, 65 |
| a batch is split though it names only those ahead | | 51, 20 | | 139, 49 | |
| screening goes on beside names | | 59, 19 | | 132, 48 | 512, 75 |
| names count for three failures | | 52, 20 | 249, 45 | 171, 42 | 378, 54 |
| a search for each folder | | | 212, 34 | | |

The last two columns are the cost. A check that stops at its first failure takes fewer checks, but one after another. One that names a third of the good runs and no bad one wastes a probe on each, until it is distrusted.

Probes that fail now also show whether there are cores for more. With a fifth of the changes bad, that alone went from 34 s to 24.
A batch that hangs counts as naming nobody. With 2% of the changes hanging, that took the model from 957 s to 732, against 657 with no names at all.

## What a tester tried

A model that wrote none of this queued 150 changes, twice, in batches of 32. Some bad ones named themselves, some nobody and some only good runs. Others failed in pairs, or through the set-up. The leader, a worker, a store and a few runs were killed meanwhile, under `retain --age 20s`.
No good change was refused, no bad one landed, each landed once, and the last version passed on a disk. The versions between were not checked again.
