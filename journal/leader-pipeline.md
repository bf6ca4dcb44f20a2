# The leader as a pipeline

**The problem.** On separate machines the deciding thread took 24 to 29 µs a run, so it would be full near 37,000 runs a second.
A follower's replaying thread was the next wall, at half that time. The goal was 0.4 of each.

**The result.** The deciding thread takes about 0.6 of its old time, and a follower 0.3.

## What was not built

A study before the work measured where the thread's time goes, and what each design could take away.

| design | most that it gains | why not |
| --- | --- | --- |
| resolvers, as in FoundationDB | the table of keys, a fifth of the thread | Parking, the token, rebasing and the chain of hashes are global. Resolvers also keep aborted writes, whose false conflicts would break the bound of five aborts |
| a partitioned run table | a tenth to a fifth | A kill and a commit would race in different logs |
| a second, flat path for plain acceptances and commits | 0.62 to 0.51 of the old time, in a prototype | It repeats every test of `accept` and `submit`. A rule or field that is added to one path only is a wrong commit, or a silent loss |

## How it works

[The manual](../docs/ledger.md#the-deciding-thread) has the stages. These are the choices within them.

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

The three stages together took 7.4 against 12.2.

With the three stages built (0f29aa4), the log, the replies and the last snapshot had the same digests as release 0.3's, over 1.4M commits. No later step or choice of stages changed them.

I had guessed that allocation was a tenth of the thread, from the profile, and that moving it would gain that. A line that another core has written costs as much as a fresh one.

**Where the rest goes.** The profile is flat. Loading ahead is 20% (about 80 lines of memory a run), reservations' own work 15%, timers 13%, the ring 7%,
the fair queue 7%, and heartbeats 4%. I estimate 3 to 4% each for filling receipts in the sealer, for a sweep that skips young runs, and for whole turns
when the queue is short. Together they would not reach 0.4. That needs the reservations screened too, and the timers' passes over waiting runs made incremental.

## Mistakes that were planted

Each was made in the real code, one at a time, and the simulation was run for up to 200 seeds. Its checker sees only what clients saw, and missed
several at first. So it now also replays the log on one thread, and it screens calls by the indexes of earlier terms and with tiny rings.

Each was caught, by the simulation or by a test of the ledger.

The first two are the same mistake as reading the position after the lookups, and that one stays among the simulation's planted bugs.
`TestEveryKindOfWaitTogether` also runs two leaders on the same calls, one with a pipeline that lags at random, and compares their logs, replies and snapshots.
A race between the sealer and the deciding thread cannot show in one thread. A cluster built with the race detector ran `scramble`, `hot-files` and `commit-path`, and reported none.
