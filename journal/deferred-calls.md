# Deferring calls by a run's own slack

**The problem.** Between 100 and 1,000 runs a second, the sequencers took 2 to 4 ms for a run, against 0.1 at full load. Nearly every call became a log entry of its own.
An entry costs three syncs and about 14 messages, however few calls it holds: two appends, two commit indexes, four acknowledgements, and three stores' pulls and their answers.
[A fixed gap](cost-of-a-run.md) between entries saved up to half, but slowed a loop of short runs by a third.

## The design

A run earns *slack* at a hundredth of its own time, in a token bucket, and each call to the leader carries some of it, up to 20 ms. The leader defers the call until that long after the last logged batch.
All deferred calls go together as soon as one must, or once there are 64. So a short run has no slack, an idle cluster's last batch is long past, and a full cluster fills its batches first. None of those waits.
A run that has not started is judged by its tenant's last on that worker. Periodic heartbeats have slack too, since each would otherwise take a round of confirmation.

A follower also holds back an acknowledgement that repeats its last. Raft makes one for each new commit index. It leaves with the next message, since the first may have been lost.

## What each gains

The clusters of a comparison ran at once, with one seed, on eight cores of a machine at a load average of 40 to 90. Figures are for 12 s, for each commit, in one trial of `tidewater --agents inline`.
Crowded cores batch by themselves, so compare only within a group.

| | commits/s | sequencers, µs | their writes | their switches | commit p50, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| neither | 370 | 1,347 | 9.4 | 25.6 | 5.7 |
| slack | 357 | 924 | 5.3 | 15.3 | 8.6 |
| and repeats held back | 360 | 875 | 4.7 | 14.8 | 8.9 |
| | | | | | |
| neither | 655 | 1,076 | 7.2 | 19.3 | 6.7 |
| up to 10 ms, only for calls that begin or end an attempt | 655 | 690 | 4.0 | 11.0 | 10.5 |

On [a machine of its own](what-a-sandboxed-run-pays-for.md#tried-and-not-kept), at 700 runs a second, the sequencers took 1.4 to 1.7 ms against 0.3's 2.7 to 2.9.

Short runs lost nothing. `commit-path` landed 120 a second against 122 with one agent, and 406 against 395 with eight. The median of 60 single runs on an idle cluster was 30 ms against 32.

## Wrong guesses

- That only the calls which begin and end attempts make entries. With 20 ms for those, the leader still logged about 140 entries a second, and not 50. It also got 45 reservations and 74 checks a second.
  An agent may make any number of those in a row, which is why slack is a budget and not a property of each call.
