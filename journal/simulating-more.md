# Simulating the queue, the store client and programs

The [simulation](simulation.md) ran only code with no goroutines. So it had stand-ins for the store client and no queue, and its one agent made typed calls.
It covered none of a branch's file calls, searches or checks. The aim was 70% of the statements of each.

## Code with goroutines

| option | verdict |
| --- | --- |
| `testing/synctest` around the world | Go still picks among ready goroutines and cases, so a seed would not replay. Not built |
| rewrite each as a core with no I/O | The scheduler's reads, writes and locks would become states by hand. Those are the part that needs testing. Not built |
| **take goroutines, time and waits from a `tasks.Runtime`** | Chosen. The code keeps its channels and its shape, and each `select` becomes one call |

In the simulation a waiting task is asked after each of its machine's events whether it can go on. Nothing has to wake it, so contexts and `close` work unchanged.
Outside it, the cost is one test of a nil field.

One `select` was missed, and the simulation hung without a word. A test now reads those packages for waits, goroutines and clocks of Go's own. It found a timeout that had been missed too.

## Judging programs

The benchmark's checker replays scripts, and knows nothing of searches, links or moved directories. Teaching it would have meant a second file system.
Instead a tool writes all that it was shown to a report. After its commit it is run again, alone, on the version before. Both must leave the same files.
That uses the same code on both sides, so it finds what concurrency, caches and faults do, and would miss a call that is wrong by itself. The branch's own tests look for those.

A tool that repairs or refreshes trusts its work if it is told of no change. A check prints a digest of what it read, which must be that of the version that landed.

## Coverage

Statements covered by seeds 0 to 71 before, and by seeds 0 to 299 after. The parts at 0 were out of any seed's reach.

| part | files | before | after |
| --- | --- | ---: | ---: |
| store client | `storeclient` | 0% | 83% |
| workers' path cache | `storeclient/pathcache.go` | 0% | 99% |
| searches | `search`, `searchclient`, and their files in `branch`, `lifecycle` and `replica` | 1% | 79% |
| checks | `check`, `checkout`, `checkcache` and `rulechecks` in `branch` and `lifecycle` | 13% | 79% |
| repairs | `repair`, `rebase*` and `owed` there | 50% | 86% |
| refresh | `refresh`, `reread`, `screen` and `deliveries` there | 61% | 82% |
| a branch's file calls | `fs`, `tree`, `file`, `special`, `prefetch`, `descent` and `forecast` in `branch` | 30% | 88% |
| the queue | `gateway/queue` | 0% | 82% |

300 seeds take about as much CPU as before: 0.67 s each with coverage on, against 0.75 s, on a busy machine.

## What it found

- [`--auto-apply` ran its agent for ever](bugs/auto-apply-runs-for-ever.md) under a rule with a check.
- [An apply could report six aborts.](bugs/apply-counts-a-sixth-abort.md)
- [A run with `--resume` ended](bugs/resume-ends-with-its-snapshot.md) if `retain` had just passed its snapshot.

Three kinds of failure were the judge's. A run may be killed between the loss of its worker and its restart. A queued run may be killed before its predecessor fails. A run from a snapshot may land without leaving the snapshot's version, if its reads still hold.

## Mistakes planted for `chaos --campaign`

Four were made in the real code, one at a time, and each build had two gateways killed (`--seed 77 --only kill:gateway --faults 2`).

| mistake | violations |
| --- | --- |
| a commit does not read its family's marker | 6 |
| runs do not wait for their predecessors | 29 |
| a snapshot loses its increments | 7 |
| a new scheduler forgets the single runs | **0** |

Single runs had gone to a worker before any fault could strike. They now have a tenant with room for two live runs, so eight or so always wait. That caught the last one.
A test gives the judge twelve wrong records, and needs no cluster.

## The models stay apart

The load model and the share model were not folded in. They are useful because they skip what the simulation is for: disks, replicas, messages and branches.

| | work in one second of CPU |
| --- | --- |
| the simulation | 170 commits, with coverage on |
| the load model (`-scale 0.1 -duration 2m`) | 18,000 runs |
| the share model | 1.2 mixes, each with floods that saturate its cluster |

Ten minutes of the full load is 2.4 million runs. That is about two minutes in the model, and would be about four hours here.
