# What does a warm check cost in TypeScript and Python?

## The problem

Only Go had been [measured](checked-runs-measured.md). The subjects here are zustand at 463c9e3e (`npm ci` of 531 packages from a local copy of the registry's files, which leaves 16,283 files and 191 MB; then `tsc` and `vitest`) and Jinja at b09c8735 (`pytest`, 911 tests).

**Wrong guesses.** The mount and the tracer were suspects. On three busy cores, zustand's whole check took 23.3 and 24.5 s of CPU in its sandbox and 1.4 in the worker, against 26.2 on the disk. The tracer had 0.1 s of that. Jinja's took 3.4 and 3.6, against 2.8 to 3.6 without bytecode.
What was wrong was the worker's handling of the set-up's files.

## The set-up's files

They were copied into each check's branch. A check that was made ahead saved them again, and they were copied a third time at its turn, while the train waited.

| option | why not |
| --- | --- |
| an overlay of the kernel's over the mount | the branch would not know the files. Git, searches, typed calls and the limits all ask it |
| a shared, read-only tree of entries under each branch | it would also save the 0.1 s that is left. But every part of a branch that walks its entries would have to know of it |
| **files that read the saved bytes until they are written to** | chosen. Only `buffer` knows. They count toward the limit as before |
| keep an early result's files by reference too | making and sealing 16,000 entries would still hold up the train |
| **leave whole folders of scratch out of an early result** | chosen. No later check sees scratch. The real branch is asked whether they are ignored there too |

The check here does nothing but read the sources and sleep for 0.5 s. A lone run shows the first change alone, and rivals show both.

| | before | after |
| --- | --- | --- |
| a lone run: the set-up's time, s | 0.32, 0.36 | 0.11, 0.12 |
| its CPU in the worker, s | 0.46, 0.54 | 0.19, 0.24 |
| eight rivals: CPU in the worker for each, s | 1.23, 1.40 | 0.21, 0.18 |
| until all have landed, s | 6.4, 8.3 | 2.6, 1.9 |

## Python's bytecode

A set-up's files in the workspace get new times, and bytecode holds its source's. So after a step that made `.venv`, a warm check compiled all that it imported, and a cold one nothing.
Keeping the old times would have made the step's outputs older than the checkout, and `make` would then differ from a cold check. So bytecode that was current gets its source's new time, which is what the step would have written.

Importing pytest and trio found 151 stale files and took 0.55 to 0.65 s of CPU. It now finds none, and takes 0.30 to 0.33.
A check still compiles the project's own modules and tests, which a warm disk does not: git's queue took 2.4 s for Jinja with bytecode, and 3.0 without. `checkedruns` now lets it keep that.

## Whole trials

Each ran once under `checkedruns`, on three cores of a machine with a load of 200 to 300. That leaves the train little to run side by side, so the rates say nothing of the targets. zustand's check is `tsc` alone. None had a violation or an abort, with up to two versions checked again from cold.

| | landed a minute | checks for a landing | their CPU for a landing, s | a lone landing, s | a lone refusal, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| zustand, git's queue, 3 changes | 17.5 | 1 | | 4.7 | 3.6 |
| 6 good changes, before the changes above | 16.3 | 1 | 8.6 | 5.4 | 5.0 |
| 10 changes, of which two are bad and two a pair | 4.3 | 2.1 | 17.4 | 12.2 | 14.7 |
| 50 changes in the standard mix, `-batch 64` | 57.6 | 0.12 | 1.2 | 10.5 | 9.4 |
| Jinja, git's queue with bytecode, 3 changes | 25.3 | 1 | | 2.4 | 2.5 |
| 6 good changes | 19.0 | 1 | 5.1 | 5.6 | 5.5 |
| 50 changes in the standard mix, `-batch 64` | 83.6 | 0.16 | 0.7 | 6.4 | 5.8 |

The third, fourth and last rows shared their cores with other test suites, and git's did not, so their times do not compare.

## Which worker

A tenant went round all workers, and so paid for its set-up on each: 16 s of CPU for zustand, again after each change to its lockfile.

| option | why not |
| --- | --- |
| workers report what they keep | a message for each tenant and worker, and it still would not say whether a result holds for this run |
| each gateway remembers where it sent a tenant | gateways would warm different workers, and after one burst all would count as warm |
| **an order of workers for each tenant, filled from the top** | chosen. It needs no state. `admission.Home` |

These are from the gateway's real placer in a seeded test, with 40 workers of eight cores and two gateways.

| tenants | runs at once, each | set-ups, before and now | most runs on one worker, before and now |
| ---: | ---: | --- | --- |
| 1 | 1 | 40 and 1 | 1 and 1 |
| 1 | 8 | 40 and 4 | 2 and 4 |
| 20 | 1 | 800 and 23 | 5 and 3 |
| 20 | 8 | 800 and 205 | 15 and 12 |
| 1 | 400 | 40 and 40 | 16 and 15 |
| 10 | 200 | 400 and 400 | 67 and 66 |

On a real cluster of five workers, ten runs in a row ran the step once.
It has a price: a tenant's first burst now meets cold workers, which its lone runs would have warmed. A gateway does not count a detached run, so those are spread as before.

## On 32 cores

One trial each, with seed 8101, at 10e48bd8. Each was stopped after 110 s, its set-up and lone runs included. Those that ended had no violation. Only Jinja's batches had a version checked again from cold.
With batches, a lone landing took 36 s of CPU in zustand and 4.3 in Jinja, against the queue's 32 and 2.1.

| trial | landed a minute | checks for a landing | CPU s for a landing | a lone landing, s |
| --- | ---: | ---: | ---: | ---: |
| zustand, git's queue, 5 changes | 9.6 | 1.00 | 34 | 5.8 |
| zustand, 30 good changes, two workers | stopped | | | |
| zustand, 200 in batches of 64 | 237 | 0.12 | 2.8 | 7.6 |
| Jinja, git's queue, 8 changes | 22.5 | 1.00 | 2.7 | 2.1 |
| Jinja, 100 changes | stopped | | | |
| Jinja, 300 in batches of 64 | 290 | 0.11 | 1.0 | 4.1 |
| Jinja, 50 changes with a fifth bad | stopped | | | |
| zustand's `tsc` alone, 16 cores, four workers | 82 | 1.00 | 10.4 | 18.7 |
| the same on 32 cores, eight workers | 121 | 1.00 | 11.4 | 4.2 |

Batches land 25 and 13 times as many as the queue. **The rate with every version checked is not shown for either language.** The lone run of 18.7 s misses its target. Its CPU, 37 s against 9, suggests that it met a cold worker.

## What a tester tried

A model that wrote none of this compared warm and cold checks after 20 kinds of step. Files that are not copied acted as written under appends, truncation, links, moves, mappings and searches, and one landed whole.
It found that a record [dropped a moved file](bugs/kept-setup-drops-a-moved-file.md) and [lost dates](bugs/kept-setup-renews-an-old-output.md), and that [`/cache` differs from a plain folder](bugs/setups-cache-is-no-plain-folder.md). Killing a worker in [a trial](naming-suspects.md#what-a-tester-tried) with a set-up gave no wrong verdict.
