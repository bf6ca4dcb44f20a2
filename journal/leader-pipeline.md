# The leader as a pipeline

**The problem.** On separate machines the deciding thread took 24 to 29 µs a run, so it would be full near 37,000 runs a second.
A follower's replaying thread was the next wall, at half that time. The goal was 0.4 of each.

**The result.** The deciding thread takes 0.54 to 0.62 of its old time, which misses the goal, and a follower's 0.28 to 0.39.
The process takes about as much CPU as before. [Later figures](ten-times-the-commits.md#the-deciding-thread-on-cores-of-its-own) are from quieter cores.

## What was not built

A study before the work measured where the thread's time goes, and what each design could take away.

| design | most that it gains | why not |
| --- | --- | --- |
| resolvers, as in FoundationDB | the table of keys, a fifth of the thread | Parking, the token, rebasing and the chain of hashes are global. Resolvers also keep aborted writes, whose false conflicts would break the bound of five aborts |
| a partitioned run table | a tenth to a fifth | A kill and a commit would race in different logs |
| a second, flat path for plain acceptances and commits | 0.62 to 0.51 of the old time, in a prototype | It repeats every test of `accept` and `submit`. A rule or field that is added to one path only is a wrong commit, or a silent loss |

## How it works

[A later section](#the-stages-and-how-to-time-them) has the stages. These are the choices within them.

**The latest changes are a ring with hash chains,** as in a compressor. The prototype had a cache of four-way sets, and
scanned the unindexed batches when a key had been pushed out. A ring is exact by itself. A screening is then just a count of
changes, so the same type serves changed keys, whose positions are versions, and ended ids, whose positions are log indexes.

**Screening keeps what it found,** and not only that it found nothing. So checks that fail and reservations are spared their lookups too.

**No call is answered by the thread that screens it.** Checks are 1% of the thread, once the recorder no longer puts one before every commit. Answering them
early would need kills in the index, and would bypass the fair queue. Screening does come before that queue, but it costs about what decoding does, and the call is charged as before.

**Only the deciding thread tests what is forgotten.** Its mark is never behind the index's, so that one test covers whatever the index dropped during a lookup.

**The sealer only hashes and encodes.** The state keeps a pointer to its newest commit, and a snapshot reads the hash when it is written. By then the batch has landed.

**There is no switch.** A small batch is sealed in place, so both ways run all the time. The simulation varies the thresholds from always to never.

## What each step gains

These replay 600,000 commits of `tidewater` at scale 10, after 25 s of warm-up. Each row is a pair that ran at the same time on four cores of a
virtual AMD EPYC, whose load average was 30 to 170 on 32 cores. Times are the thread's CPU time for a commit, in µs. Only ratios mean much, and they vary by about 0.05.

| step | deciding: before, after | ratio | a follower: before, after |
| --- | --- | ---: | --- |
| sealing and encoding on another thread, which takes 5.0 | 16.3, 13.2 | 0.81 | |
| then the index on another, which takes 1.4; a follower also decodes on others | 12.0, 10.8 | 0.90 | 6.3, 2.5 |
| then screening | 11.8, 8.7 | 0.74 | |
| ids compared by hash, commits logged as they came, no repeated keys | 9.3, 8.5 | 0.91 | |
| chains of 32 bits that are loaded ahead, and workers' totals in a slice | 9.7, 9.4 | 0.97 | |
| *lost:* a run's usual messages made with its calls (21b7b8a), in two pairs | 8.0, 7.9; 7.1, 8.5 | 0.99; 1.21 | |
| release 0.3 against the three stages alone | 12.2, 7.4 | 0.61 | 8.6, 2.9 |
| against all the steps, while a run took 272 bytes, in two pairs | 15.5, 9.6; 14.0, 8.5 | 0.62; 0.60 | 7.6, 2.2; 7.8, 2.2 |
| against all the steps, with a run packed into 256 bytes again | 14.0, 7.5 | 0.54 | 6.8, 2.6 |

The first three rows are of one binary, with `-stages`. Without screening it loads no lookups ahead across calls, so it starts from more than release 0.3 took.
Two new fields had moved runs into a size class that is not aligned to lines of the cache. That hid the gain of the small steps, and a test now guards it.

In a whole cluster on those four cores, `commit-path` at 3,100 to 3,700 commits a second kept the thread busy for 63 and 56 µs a commit before, and 37 and 50 after.
That is wall time, with Raft and small batches. The sequencers' CPU for a commit was the same: 223 and 195 µs before, and 193 and 227 after.

With the three stages built (0f29aa4), the log, the replies and the last snapshot had the same digests as release 0.3's, over 1.4M commits. No choice of stages changes them.
The steps up to 8363da1 were compared in the same way with the code just before the pipeline, and changed none.

I had guessed that allocation was a tenth of the thread, from the profile, and that moving it would gain that. A line that another core has written costs as much as a fresh one.

**Where the rest goes.** The profile is flat. Loading ahead is 20% (about 80 lines of memory a run), reservations' own work 15%, timers 13%, the ring 7%,
the fair queue 7%, and heartbeats 4%. I estimate 3 to 4% each for filling receipts in the sealer, for a sweep that skips young runs, and for whole turns
when the queue is short. Together they would not reach 0.4. That needs the reservations screened too, and the timers' passes over waiting runs made incremental.

## A second try, which gained nothing

Both were then built, and the estimate above proved wrong. Each row is a pair that ran at the same time on a machine whose load average was about 40. Times are µs for a commit.
The last three rows wrote the same log, replies and snapshot.

| step | deciding: before, after | ratio |
| --- | --- | ---: |
| release 0.3, against the code with [a sweep in parts](the-last-stalls.md) | 13.1, 8.6 | 0.66 |
| *lost:* commits are screened for reservations, in a third table of the index (47d4154) | 7.9, 8.1 | 1.02 |
| *lost:* the sealer makes the usual replies, records and receipts, and leases are loaded ahead (13d7699) | 9.2, 9.0 | 0.98 |
| both, with a core for each deciding thread (`-core`) | 8.0, 7.9 | 0.99 |

The profile had promised 8% and 12%. Screening saved the lookups among the locks, but asking the ring of recent holds cost about as much, so that ring does not stay in the cache here.
Acceptances did take half as long, which the whole did not show. Together they cost the process a tenth more CPU and a sixth more heap, so they were taken out.
The sweep fell from 5% of the thread to under 2%.

Nearly the same code took 5.1 µs when it ran alone, so these pairs measure mostly the machine's memory. The two may be worth another try on a quiet machine, if the thread becomes the limit.
What is left is flat: loading ahead 17%, taking and releasing reservations 17%, the collector's write barriers 4 to 7%, judging shares 7%, rebasing edits and planning directories 6%, and the fair queue 7%.

## Mistakes that were planted

Each was made in the real code, one at a time, and the simulation was run for 100 to 160 seeds, or until one failed. Its checker sees only what clients saw, and missed
several at first. So it now also replays the log on one thread, and it screens calls by the indexes of earlier terms and with tiny rings.

| mistake | the simulation | a test of its package |
| --- | --- | --- |
| the changes after a screening are ignored | 16 of 20 seeds: a second receipt | |
| the index publishes its position before its keys | 5 of 20: a run saw a state that was not current | |
| the same for ended ids alone: the ring is not asked | 3 of 20: a run went back an attempt | |
| a screened call is not tested against what is forgotten | 1 of 20 | the validator against a map |
| a screening by another term's index is trusted | 1 of 100: a second receipt | two leaders |
| a screening older than the ring, or than an import, is trusted | missed | two leaders; the validator against a map |
| an early answer to a check names an uncommitted head | 13 of 20 | `TestOnlyACleanCheckIsAnsweredAheadOfTheLog` |
| a snapshot lacks the keys that are not indexed yet | 6 of 20 | |
| a snapshot lacks the keys that are overwritten meanwhile | 4 of 20 | |
| a snapshot lacks an import that is being merged | 1 of 100 | `TestAFrozenTableIsUnchangedByLaterWrites` |
| a snapshot takes the hash before it is sealed | 6 of 20 | |
| a change of voters takes a batch's index | 2 of 20: the core panics, as it should | |
| claimed indexes outlive the term | missed | `TestClaimsEndWithTheTerm`, written for this |
| an import's validated keys are not watched | missed | `TestACommitBetweenTheStepsOfAnImportDoomsIt` |
| the watch misses another import | missed | `TestOfTwoLargeImportsOfOnePathOnlyOneIsPublished` |
| an attached import is not asked | missed | `TestALargeImportIsPublishedInBoundedSteps` |
| a large import ignores those who hold its keys | missed | `TestALargeImportWaitsForTheHolderOfOneOfItsKeys` |

An empty cell was not tried. The simulation's imports are small and rare, and a conflict seldom falls between two of their steps.

The second has the same effect as reading the position after the lookups. That one stays among the simulation's planted bugs.
`TestEveryKindOfWaitTogether` also runs two leaders on the same calls, one with a pipeline that lags at random, and compares their logs, replies and snapshots.
A race between the sealer and the deciding thread cannot show in one thread. A cluster built with the race detector ran `scramble`, `hot-files` and `commit-path`, and reported none.

## Changes of membership

A batch is given its index before it is sealed, so a change of membership waits until the batches before it are proposed.

## The stages, and how to time them

    decode and screen (any thread) -> decide (one) -> seal and encode (one) -> Raft
                 ^                        |
                 +------ index (one) <----+

| stage | what it does |
| --- | --- |
| screen | notes how many changes the index has, and then looks the call's reads up there |
| decide | looks only at the changes since then, which fit its cache, and makes the verdict |
| seal | computes the chain of hashes, and encodes the batch |
| index | adds the changed keys and the ended ids to tables that any thread may read |

The log, the replies and the snapshots are the same however far a stage lags. A call that was screened too long ago, or
in an earlier term, is looked up again. A follower likewise has other threads decode the log and write its index.
A small batch stays on one thread, since waking another would cost more.

    go run ./internal/check/loadmodel -scale 10 -duration 1m -drain 0s -record calls     # 2 GB
    go test ./internal/sequencer -run none -bench DecidingThread -benchtime 1x -calls $PWD/calls
    go test ./internal/sequencer/ledger -run none -bench Stalls -benchtime 1x

The first benchmark times the thread on the calls of `tidewater`, and the second its longest steps with a million live runs.
[performance.md](../docs/performance.md#what-would-break-first) has the figures.
