# A quiet sequencer

**The problem.** At 20 commits a second, three sequencers took 0.13 to 0.15 cores, and the goal was 0.1. With no load at all they took two fifths as much, in timers, heartbeats and Go's monitor thread, which each timer wakes too.

Five clusters ran `tidewater --scale 0.005 --agents inline` at the same time on five cores of a busy machine, twice. That machine gave twice the figure above. Each row adds to the one before.

| | commit | cores | switches/s | cores when idle | kept |
| --- | --- | --- | ---: | --- | --- |
| as it was | | 0.293, 0.318 | 4,760 | 0.142, 0.116 | |
| sleeping through the ticks at which nothing is due | cf4283e | 0.233, 0.265 | 3,340 | 0.099, 0.079 | yes |
| holding back acknowledgements that repeat the last | 1d1acb8 | 0.229, 0.258 | 3,270 | 0.097, 0.084 | no |
| three slow timers on one beat | aab3b73 | 0.223, 0.247 | 2,910 | 0.091, 0.074 | yes |
| nodes' heartbeats waiting 50 ms to share a round of Raft | 56fe278 | 0.220, 0.239 | 2,880 | 0.082, 0.066 | no |

The two that were dropped gained about 2% each, and made consensus harder to reason about. What was kept gains about 21%, which would make 0.15 into 0.12. **The goal is still missed.**
The rest is mostly each entry's three syncs and eight messages.

[An earlier try](runtime-tuning.md#a-quiet-cluster) took ticks five at a time, and gained nothing that it could measure. Now a leader wakes only for its heartbeat, and a follower counts its ticks when that arrives.
A follower that has missed two heartbeats wakes for every tick, so elections are timed as before. Only ticks that a node planned to sleep through are made up, so a paused one still blames nobody.
The thread that repeats heartbeats wakes only when one is late.

In `chaos --only kill:leader --faults 8`, commits resumed after 399 to 624 ms, against 367 to 582 before.

## A whole quiet cluster

These are of release 0.2 or earlier, on one virtual AMD EPYC with 32 cores.

    branchyard up --allow-inline
    branchyard bench tidewater --scale 0.005 --duration 14s --drain 1s --agents inline --seed $RANDOM

At 15 to 17 commits a second, the three sequencers together took about 0.19 cores of the slow machine in each of three runs, by `status --json` over the last 6 s. Commit p99 was 5 ms.
