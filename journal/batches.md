# Batches

## The problem

With every version checked, we landed 34 changes a minute where git's queue landed 62 to 71, and [a check's CPU was the limit](checked-runs-measured.md). Only fewer checks get past that.
Runs that all edit a changelog or `go.sum` could not even be checked ahead, since a cargo had each file as its own run left it.

## As built

| part | does |
| --- | --- |
| `train/batch.go`, `train/probe.go` | plan who shares a check, and what follows a failure. They have no I/O |
| `ledger/offers.go` | keeps each waiter's commit, up to 32 MB for a train. None of it is logged |
| `ledger/trial.go` | validates commits as if they landed in a row, and changes no state |
| `ledger/batch.go` | lands them in one step, or none |
| `branch/cargo.go`, `lifecycle/batch.go` | make the check's branch, and submit what it read |

A run that waits stages its bodies and *offers* its commit in its `Turn`. A run that is about to check takes offers along, and is the first of its batch. So a passenger costs nothing at the head of the train but its validation: it makes no branch, replays no record and sends no call.

**The invariant:** a batch lands if nothing that its check read has changed, each passenger still offers the changes that were checked, and each commit passes after those before it. One trial decides that, and also forms the batch.
The check's reads are logged with the first commit, where they are true. So the log's format, the hashes, the stores and the backups are unchanged, and `verify` adds only that a batch is whole.

**The leader rebases the edits,** with the code that it lands them by, and names the version that they fit. If the check reads such a file, the file is among its reads, so the landing rebases them to the same bytes. Plain checks ahead get their cargoes the same way.

A batch that has the turn is a real check on the head, so it may use git. A full batch also goes ahead, as one run would.

## Finding the bad change

A failed batch is split into *probes*, which check on the head, beside the train. Four run at once, and up to 32 while that makes none twice as slow. One that passes clears its runs, and they share a later batch. A run whose own probe fails ends there, with no turn.
Once the rate of bad changes makes a whole batch likely to fail, new runs are probed first, in groups that fail half of the time.

The model has 200 runs, a check of the whole tree that takes 2 s, and cores for eight checks. One at a time takes 400 s. Each cell is checks and seconds, as the mean of eight seeds.

| changes | batch 1 | 8 | 32 | 128 |
| --- | --- | --- | --- | --- |
| all good | 200 | 26, 13 s | | 3, 6 s |
| 2% bad | 264, 66 s | | | 49, 21 s |
| 2% bad, and 4% in pairs | | | 102, 41 s | 105, 49 s |
| 20% bad | 365, 108 s | | 206, 62 s | |

**The limit is the search.** With 4% to be refused, no scheme names them in under 0.24 checks for a change, which is the entropy, and ours takes 0.5. So ten times the serial queue then takes cores for five checks at once, at the local disk's price.

Each change's own gain, and what failed:

| change | before | after |
| --- | --- | --- |
| probe each run when over a tenth are bad, with no batches (20% bad) | 337 checks, 184 s | 375, 108 s |
| the same at 10% bad | 354, 129 s | 372, 119 s |
| one line for all sharers once any waits (a check of the imports, all good, batch 8) | 185, 44 s | 26, 13 s |
| only have a started batch meet every sharer. It was worse: runs started alone, on top of it | 120, 27 s | 201, 47 s |
| when cleared runs fail together, keep a quarter in a small batch and doubt the rest (pairs, batch 32 and 128) | 104, 39 s; 113, 44 s | 95, 35 s; 104, 49 s |
| keep a half | | 95, 39 s; 96, 46 s |
| probe the other three quarters at once, or once the runs ahead have landed | | 102, 40 s; 100, 39 s at 32 |
| split in two, not four (2% bad; 20% bad) | 49, 20 s; 206, 57 s | 52, 24 s; 241, 66 s |
| groups half or twice as large | | within 12% |
| nobody checks on top of a check that is about to be stopped (no batches; families and imports) | 208 to 244 checks | 206 to 239 |

Pairs are what costs rounds: each is found only after one half has landed. The split has [since gone by area](searching-a-batch.md), and keeps the halves apart.

**A wrong guess: that probes cost only their own CPU.** The first trial with `go test` ran 14 of them on three cores. Each took 15 times as long as a lone check, so they were taken to hang and were split, and 8 of 128 good changes landed in three minutes.
Now probes are as many as stay quick, a check is charged only its share of the time beside them, and a few bad changes weigh less at first. With one core and 2% bad, the model went from 318 to 562 checks to under 100. With eight cores it costs up to 6 s in the table above, whose rows of single changes came before it.

## Measured

`checkedruns -batch 128`, on three cores of an overloaded machine, one trial each. No trial broke a rule or had an abort. The generated tree has 1,000 files, and its check reads them all and sleeps for 2 s. Git's queue lands 28 a minute there, and checking ahead 182.

| | landed a minute | checks for a landing |
| --- | ---: | ---: |
| generated, 300 good changes | 569 | 0.06 |
| generated, 200 with 2% bad and 4% in pairs | 245 | 0.33 |

Those two ran at the same time, and before the change above. The next ran one by one, on this project at 114f150c, with `go test` of ten small packages, one worker and no cold checks afterwards.

| | landed a minute | checks for a landing | CPU s for a landing |
| --- | ---: | ---: | ---: |
| git's queue, 25 good changes | 40 | 1 | 2.1 |
| 128 good changes | 286 | 0.06 | 0.55 |
| 128 with 2% bad and 4% in pairs | 55 | 0.46 | 2.9 |

So three cores, which also run the agents and the whole cluster, reach 7 and 1.4 times the serial queue, where the target is 10. A batch's check reaches most of the packages, so it costs about 6 s where a lone one costs 2.
A fifth bad was played only in the model.

## Options that were not taken

| option | why not |
| --- | --- |
| the last run makes the check | its reads would have to be validated as of before the batch, which is a new rule for `verify`. The oldest run also stays first in the line |
| each run replays the check's record at its own turn | a branch and a comparison of the whole tree for each run, in series, and part of a batch could be the head |
| workers merge the edits by content | nothing would show that the leader's rebase gives the same bytes |
| halve in the train, each half on top of the last | every bad change costs a whole check's length at the head. That is the 184 s above |

The simulation plants a passenger that its check lacks, and the first seed catches it. Leaving out the check's reads was caught by the 35th, which is too slow to keep, so a test of the ledger has that.

## What remains

- Agents that have searched [are now taken along](searches-in-a-batch.md).
- A check whose writes land ends its batch. They could land with the last commit.
- A run with a rule's check, an open branch and a change of over 256 KiB are checked alone.
