# The final check of 0.6

Do the promises hold with trains, overload and the archive, while nodes and zones fail? A model that wrote none of the code listed the promises,
recorded what clients sent and got back, and replayed each record on models that share no code with the system.
It found no wrong answer and no lost commit. It found one small fault, which is fixed. **Fair shares were not shown to hold.**

## The promises, and their verdicts

| the brief's promise | what the record had to show | verdict |
| --- | --- | --- |
| 1. Saved once acknowledged | The log, files, context, counters and mailboxes equal the receipts replayed in order. `verify` passes | held |
| 2. Reads were current, and snapshots are prefixes | Each commit read what the model has just before it, or its receipt names the exception. Outside reads and lost attempts saw one fresh prefix | held |
| 3. One receipt | Each accepted run has one, which never changes and whose reason has a cause. A run that did not commit left nothing | held |
| 4. Fair shares | Only sampled, [below](#shares) | **not shown, and known to fall short** |
| 5. Five aborts at most | No run has more, and no agent loses its sixth attempt | held |
| 6. Backpressure and partitions | A refusal names its quota and a time, and leaves nothing. No accepted id is refused. The majority commits at least every 5 s | held, but see mistake 6 |

| the manual's promise | what the record had to show | verdict |
| --- | --- | --- |
| [Trains](../docs/checks.md#the-train) | A passing check saw exactly what landed. A run that failed did so alone on a real prefix, and kept its changes. No agent ran twice in an attempt | held |
| [Batches](../docs/checks.md#batches) | Whole, consecutive, of one tenant and within its limit. No head and no restore is inside one | held |
| [Overload](../docs/tenants.md#backpressure) | Only the flood and a tenant at its quota are refused, and no run that asks to queue. Once the backlog is gone, every new run lands within 10 s | held |
| [The archive](../docs/operations.md#archives) | A restore has the log, hashes and state of one prefix, no older than the last confirmation. Sampled receipts, output and queued runs are there, no id lands twice, and it serves | held |
| The archiver waits out failures | It never exits by itself | [failed at its start](bugs/archiver-starts-in-an-outage.md). Held once that was fixed |
| Campaigns, snapshots, refresh, repair, open branches, `apply`, `revert`, imports, merge rules, searches, `watch`, `logs`, pauses and exit codes | As [for 0.4](final-check-of-0.4.md) | held |

## Method

One check is five trials, each with its own cluster of separate processes. Together they took under six minutes on six cores of a busy machine.

| trial | load |
| --- | --- |
| zones | Most features at once, on three zones with 3 sequencers, 6 stores, 3 gateways and 3 workers |
| nodes | Transfers, write skew, merges and searches, with faults of single nodes and links, damaged files and replacements |
| trains | Five tenants with required checks, on three zones. Three check ahead, one of those with a search and one with a set-up. Two have batches, and only one's failures name files. Each check prints all that it saw. Some changes are bad alone, some only beside others, and some are mended. An unchecked tenant changes the same files |
| overload | 60 runs a second that compute, on two cores, for about two minutes. Beside them are a light tenant, one that asks to queue and one at its quota. Faults begin after 30 s |
| cases | Ten kills timed for the commit of 800 files, 48 runs baited into four or five aborts while leaders die, and 76 staged races |

Nodes and whole zones were killed, paused, cut off and given empty and old disks, and every node was killed at once.
In `trains` and `overload`, one or two archivers were paused and killed at random, and the archive was copied at each kill.
The last copy, and up to three others, mostly from within faults, were restored. So were a random version, a pruned copy, and versions inside batches.

| seed | commit | runs | commits | faults | verdict |
| ---: | --- | ---: | ---: | ---: | --- |
| 6201 | 0a5231bd | 16,967 | 9,376 | 63 | failed only on the archiver's start |
| 6202 | e31003a0 | 17,429 | 9,235 | 54 | passed. No archiver happened to start in an outage, so later checks stage that |
| 6301 to 6303 | e31003a0 | 8,459 | 6,512 | 61 | `zones` under `retain 300`, and `trains` twice, once with over twice the clients. Failed on the archiver's start, and on mistake 5 |
| 6203 | 7752bb09 | 17,474 | 9,682 | 58 | failed on the archiver's start, and on mistake 6 |
| 6203 again | 437f8bc5 | 17,069 | 10,405 | 53 | passed |
| 6204 | cfb85598 | 17,377 | 10,246 | 56 | passed |
| 8477 | 32246d75, which has the last change to the product | 18,315 | 11,024 | 63 | passed. It is not in the totals below |

The counts leave out `cases`, which passed all five times, and four short trials that were made while the checker was adapted. Runs include those that were refused. In all:

- 14,003 commits passed a required check in `trains`. 3,043 of them did so ahead of their turn, and 5,181 were in 1,266 batches. 2,106 runs failed their check, 524 of them only beside changes that had landed. 476 were mended.
- The flood was refused 16,106 times, and never later than about a second after its end. Its backlog was gone in 30 to 61 s, and the slowest run after that took 365 ms.
- 71 restores were exact, with 23,110 receipts compared. 14 more asked for a version inside a batch, and were refused.

The records of each whole check were forged in 148 ways, and the checker noticed each under the right promise. Of those, 13 are about trains and batches, 10 about overload, and 16 about the archive, in each of two records.

## Shares

The light tenant had a weight of 3, and asked for three commits a second. Its commits in each 10 s were compared with what it sent, with no allowance for outages.
With no fault, none of 123 windows was under 80%, and the worst had 87%. Beside faults, 33 of 463 were, and the worst had 56%.
That is one easy load. CPU, the flood's own share and [the loads that fall short](../docs/guarantees.md#4-fair-shares) were not judged.

## The checker's own mistakes

1. It sent a command under the id of a revert or a typed call, and expected that one's receipt. That is now an error, as the manual says.
2. It expected `git grep` to find a file that the run had only just made. The real one does not.
3. It did not allow `worker_lost` for a run whose only gateway was killed, whose client did not ask again, and whose worker was killed next. [The manual does](../docs/guarantees.md#restarts).
4. One forgery could not find the message of a campaign's retried run.
5. It took an abridged receipt for a changed one. It now compares the fields that are kept, and the same record passes.
6. It reported 5.0 and 8.4 s with no commit while a zone was paused. Almost no run was sent then, and those that waited appear to have been at the paused zone's gateway or worker.
   A client now sends four commits a second whatever happens, and the limit is the same. With it, the longest gap was 0.8 s, for that seed and the next. The first record cannot be judged again, so this is an inference.

Nobody else has reviewed these changes.

## What was not checked

Power loss (a kill keeps the kernel's cache), full or slow disks, clock jumps, separate machines and the brief's scale.
S3, a lost or damaged object, an archive under `retain`, and a restore for real machines. Checks that write, use git or run Go's tests, and batches of over eight.
Overload of the leader or the stores, and refusals for anything but `share`, `live_runs` and `paused`. Backups, mirrors, upgrades, rotations, images, the sandbox's guards, the limits and the client libraries.
