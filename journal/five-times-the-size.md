# One, five and ten times the size

**The question.** The model and the deciding thread's benchmark both said that the new design would carry `tidewater` at scale 10. This is what separate machines said.
They had 8 virtual cores each, and differed in speed by a factor of two. Every row is one run, and [the last section](#the-last-trials-in-full) has the last ones in full.

## Scale 1, on 32 machines

Five minutes with real sandboxes. "Faults" are a leader, a store and two workers killed together. Added waits are in seconds.

| commit | faults | all, p99 | long, p50 and p99 | wide, p50 and p99 | what it showed |
| --- | --- | ---: | ---: | ---: | --- |
| 125f286 | no | 16.5 | 59 of 129 landed | | lagging tenants wounded long holders: see [landing-any-mix](landing-any-mix.md#what-went-wrong) |
| 9d7f5e3 | yes | | 100 of 123 landed | | the backlog did not clear |
| 90c6f63 | yes | 38.9 | 62, 127 | 33, 275 | all landed, but one tenant got 72% of its share |
| 939152b | yes | 22.3 | 53, 148 | 14, 152 | all landed, with no violation |
| 939152b | no | 18.6 | 47, 110 | 18, 161 | the same, on a fresh seed |

The third and fourth rows have the same seed, so the fourth is a repeat of the case that was fixed, and not a fresh trial.

**The third row was one more loop.** After the failover one batch of readers held 5,689 ordinary runs. Runs that waited in it counted as losing. That made their tenants look
outrun, so their next losers reserved at once and joined the batch. Now waiting in a batch does not count, and an outrun run stays optimistic if the batch has already waited
for longer than its own attempt takes. In the model, with a failover at 150 s and seeds 11 and 12, p99 of all fell from 21.8 and 23.6 s to 18.0 and 19.3, and wide runs' p50 from 38 and 44 s to 24 and 32.

**With a flood as well** ([the trial](#with-a-flood)), promises 4 and 6 were missed. A worker shed the runs that had waited 10 s in a queue that still grew,
and took that for proof that their tenant asks for too much. But a full worker makes everyone wait. Now it sheds only the longest queue for its weight, as fair queuing does with packets.

| the same trace and faults | refusals of other tenants than the flood | short windows of 901, and the worst | lost runs that did not restart |
| --- | ---: | ---: | ---: |
| 939152b | 21, of 8 tenants | 402; 70% | 16 |
| 3cc1a39 | 0 | 435; 71% | 3 |

A review of that change in admission's own model found two costs. The smaller of two floods waits for up to 53 s before it is refused, where it waited 10 s. And once a flood's whole queue
has been shed, the next longest is blamed. Asking the leader who is over its share would avoid the second, and was not built.

## Scale 5, on 90 machines

**A cost that the benchmark lacked.** At the first try the leader was 95% busy. The count of held commits, made five times a second, walked every waiting run's obstacles,
and was 22% of the deciding thread. The benchmark has nobody waiting. With each judged again less often when there are many (a309733), the thread was 48 to 60% busy, or 24 to 30 µs a run.

That version then landed 19,711 sandboxed runs a second for ten minutes with no violation, and missed four of the headline's conditions. Live runs stayed near 115,000 for six minutes, and then
swung between that and 280,000. The busiest worker machines were at 98%. It did not yet have the fix of the loop above, and we could not tell the two causes apart.

**Long runs do not scale.** Only 733 of 1,170 had landed 150 s after arrivals stopped. About 2,200 runs of all classes were still live, and leaving slowly. We did not find out what they waited for.

## Scale 10, inline

1,008 worker processes and 20M files, with 40,000 runs a second offered. The second run had 90 machines, 25 stores and 10 gateways, for two minutes. **It failed, in both designs.**

| | 125f286 | 939152b, with calls decided in groups |
| --- | --- | --- |
| the deciding thread | full, at about 27,000 runs a second | full, at 98,000 to 113,000 calls a second |

In the second, 400,000 runs were live after 40 s and 1.56 million at the end. At most 2.57 million of 4.8 million had landed 35 s later, when the leader had reached 10 GB and lost its office for a few seconds.
The kill of what was left timed out, so **this run was never checked.**

The thread's profile was flat: deciding 48%, loading ahead 16%, timers 12%, taking calls 11%. No one change would give the factor that is missing.

**Our wrong guess** was that the workers' window would hold back a load that the leader cannot take. It bounds the runs that are active, and those that think or wait do not count.
So runs were accepted faster than they were decided, up to the 1.6 million slots that we had configured, and goodput fell as they piled up. The next step is for the leader's own queue
to limit acceptance. After that, ordering would have to be split between threads.

## Again, with a leader that limits what it accepts

One run each, on fresh seeds. [The next section](#the-last-trials-in-full) has them in full.

| | commit | result |
| --- | --- | --- |
| scale 10, inline, on 60 machines | 8ef68c2 | 30,385 a second, checked, with no wrong answer. Live runs levelled off near 530,000, and later swung up to 760,000 |
| scale 1 | de7615f | all, p99 18.5 s; long 54, 97; wide 24, 98 |
| with a leader, a store and two workers killed | de7615f | all, p99 20.0 s; long 52, 116; wide 13, 110. Commit p99 was 130 ms, where an earlier run had 55. We do not know why |
| with a flood, and a leader, a store and ten workers killed | de7615f | 73 short windows of 901, the worst at 78% |

[The leader's own queue](a-full-leader.md) and [its faster thread](the-thread-waits-for-memory.md) ended the collapse at scale 10. They did not show 40,000: the budget gave the workers 224 cores, where an inline run took 4.8 ms,
and those were full. The deciding thread was busy for 0.73 to 0.87 s in each second, which is 24 to 29 µs for each run that landed, against the 14 to 17 that we had estimated from its benchmark. So it would be the next wall, near 35,000 to 41,000.

## The last trials in full

[Forty thousand runs a second](forty-thousand-a-second.md) has later ones.

### At scales 1 and 5

    branchyard init --shards 24 --slots 1400 --sequencers … --stores … --gateways … --workers …
    branchyard bench tidewater --scale 1 --duration 5m --drain 4m --seed 2851

Scale 1 is 40 tenants, 2M files and 4,000 sandboxed runs a second. The faults are the leader, a store and two workers, killed together halfway.
Scale 5 had `--shards 60 --slots 1600`, `--duration 10m --drain 150s`, and three load machines. Each column is one trial.

| | scale 1 | scale 1 with faults | scale 5 |
| --- | --- | --- | --- |
| separate machines | 32 | 32 | 90 |
| sequencers, stores, gateways, workers | 3, 6, 2, 40 | 3, 6, 2, 40 | 3, 15, 6, 126 |
| seed | 2851 | 9377 | 4405 |
| landed a second | 3,966 | 3,957 | 19,711 |
| of the runs that ought to land | all, the last within 170 s of arrivals stopping | all, within 145 s | 99.8%, but only 63% of long runs. 0.2% were refused |
| the checker | no violation | no violation | no violation |
| commit latency, p50 and p99 | 11 ms, 48 ms | 14 ms, 130 ms | 19 ms, 3.0 s |
| added wait, p50 and p99 | 62 ms, 18 s | 100 ms, 20 s | 408 ms, 25 s |
| for long runs | 54 s, 97 s | 52 s, 116 s | 156 s, never |
| for wide runs | 24 s, 98 s | 13 s, 110 s | 21 s, never |
| the worst tenant's worst window | 89% of its share | 85% | 90% |

The faults restarted 1,154 runs, and killed none. **Scale 5 was past what its cluster carried well,** and its backlog grew in the last four minutes.
Plain retry was not run on these machines.

### With a flood

The same cluster of 32, for 100 s of scale 1. From the twentieth second, one tenant offers about 4,700 more ordinary runs a second. At 55 s the leader, a store and ten workers are killed, and they return 15 to 25 s later.

The cluster landed 5,607 runs a second, gave no wrong answer, refused only the flood, and restarted 7,840 runs. Commit p99 was 251 ms. Only 2 of 38 long runs had landed 20 s after arrivals stopped.
**Fair shares were missed:** 73 of 901 windows had a tenant under 80% of its share, the worst at 78%.

### At scale 10

    branchyard init --allow-inline --no-cgroups --shards 80 --sequencers … --stores … --gateways … --workers …
    branchyard bench tidewater --scale 10 --agents inline --duration 2m --drain 45s --seed 6113 --part 1/3 --meet …

That offers 40,000 inline runs a second on 20M files, to 1,008 workers on 28 machines, with 20 stores of 6 cores, 6 gateways and 3 sequencers. **It landed 30,385 a second,** with no wrong answer.
The workers' machines were full, and the leader's deciding thread was 73 to 87% busy. So it was an overload: 11% of runs were refused, added wait was 11 s at the median, commit p99 was 3.7 s, and
46% of long runs landed. 130 of 1,101 windows were short, the worst at 69%.
