# Tenants within their shares

**Problem.** A tenant that never floods fell short in 28 of 100 generated mixes of floods. [Lag](one-measure-of-lag.md) helps a tenant only once it is behind.

**Method.** `go run ./internal/check/sharemodel -mix apart -seeds 120 -from 2001` leaves out floods that touch other tenants' files. *Crowd* is `-mix crowd -seeds 16`, in which all 40 tenants are over their shares.
A count of short mixes moves by about four on any change, so only larger differences mean anything. The options that were dropped are in 5ea0a49, behind switches, except local credit.

## What the timelines showed

- A wide run on one worker got its tenant's weight's part of one core, and took 4 s, though its tenant had used a fraction of its share of the cluster.
- A flood of sleepers started at five times the rate that the cores could serve. Hundreds then woke and shared the CPU, so that none ended for 10 s.
- Lag counts a run as it starts. So that flood was *ahead*, and had a quarter of its weight, just when its runs needed the cores.
- A flood of large commits kept the seats while it waited for the stores. A quiet tenant was ahead of it in work, and waited 20 s beside idle cores.
- A tenant with no backlog skipped the order of seats. In a crowd it never got a backlog, and took others' turns.

## What each change gains

Each row differs from its neighbour in that change alone. The pairs were measured on versions that differ in other ways.

| change | short mixes, without and with | for a quiet tenant | the crowd's median | |
| --- | --- | --- | --- | --- |
| a tenant within its share has 8 times its weight for CPU | 53, 54 | 11, 11; its mean worst window 91.7%, 93.3% | 79%, 79% | kept |
| lag does not set weights for CPU | 53, 46 | 8, 8 | 60%, 75% | see below |
| against that, it raises them and never lowers them | 54, 57 | 9, 10 | 77%, 80% | kept |
| a tenant may always hold a part of the seats | 62, 54 | 13, 9 | 78%, 77% | kept |
| runs start no faster than the cores could serve them | 54, 54 | 12, 9 | 78%, 77% | kept |
| nobody skips the order of starts | 54, 54 | 10, 9 | 76%, 77%; short windows 10%, 7% | kept |
| a tenant within its share starts on a local credit | 56, 54 | 11, 11 | 72%, 12% | dropped |
| it has 8 times its weight for starts | 53, 54 | 11, 12 | 79%, 78% | dropped |
| the window ignores calls that spanned a stall | 52, 54 | 11, 11 | | dropped |
| pacing ends after three calm seconds | 54, 54 | 12, 11 | | dropped |
| a tenant that is short of commits is favoured by 15% in work, or 30% | 53, 54, 55 | 11, 11, 15 | | dropped |

**Local credit** was the design that we expected to win: a token bucket at each worker, filled at what the tenant could have had. But those amounts add up to more than the worker has, so in a crowd everyone had credit.
The leader's flag has the same flaw, and is safe only because it sets only weights for CPU, and stops at 80% of a share.

**Weights for CPU.** We first took lag out of them, since the model preferred that. Then the audit's `cpu` load, of real spinning shells, fell short in more windows under faults than it had before.
With no fault but one delay, and the same seed, short windows of about 950 were 536 at da8649b, 455 with no lag in those weights, and 365 with lag that only raises them. Only in the last did every tenant but the flood keep its share.
That is one run each, on four cores of a busy machine.

## On fresh seeds

These also have [the rationing of a flood's reservations](hung-runs-and-floods.md), which is what slows quiet tenants' commits. All are `-from 9001`.

| | da8649b | now |
| --- | ---: | ---: |
| `-seeds 200`: short | 131 | 113 |
| for a tenant that never floods | 62 | 39 |
| its commit p99 was over 100 ms | 24 | 39 |
| its wait to start was over 2 s at p99 | 21 | 13 |
| `-mix crowd -seeds 16`: short, and the worst | 9, 65% | 6, 73% |
| `-mix lone -seeds 12`: the least goodput | 92% | 92% |

The lone tenant, and all that follows, were measured at de7615f or just before, with no lag in the weights for CPU. With `-mix apart`, 103 of 200 were short, and 28 for a quiet tenant. That is twice the rate of the seeds that we tuned on.

On one machine with real sandboxes, `tidewater` at scale 0.05 with a flood landed 263 runs a second both before and after. The quiet tenants' wait to start fell from 670 to 395 ms at p99, and the worst
window went from 82% to 78%. Those were one run each, and the short tenant lacked eight commits. So on real processes no gain in shares is shown at that size.

**At scale 1 on separate machines,** with a flood and the loss of the leader, a store and ten workers, three tenants had windows of 78 and 79%. We guessed that a wide commit was parked, since one is a sixth of a light tenant's window.
None that we looked at was. The wide runs of such tenants had lost three or four times, and the leader counts a run that loses as one commit whatever its size. We tried having a run reserve at once if it is a tenth
of its tenant's window. In four seeds of `loadmodel -scale 1 -duration 3m -backlog 1s -shares` the worst window stayed at 84 to 87%, and long runs waited up to 12 s more at the median, so that was not kept. That model has no flood.

## What cannot be kept

Most of the short mixes that remain are a flood's own, and of three kinds.

- **Its runs hang.** A tenant offers 260 ordinary runs a second, and 4,900 that sleep for 5 s and fail. There are 192 sandboxes, which may be overdrawn to 384. Nothing tells the two kinds apart before they start,
  so about 80 runs a second start, and 4 of those commit. It is owed over 100 commits a second, unless it has 95% of its share of CPU, which would take twice those sandboxes again. So any scheduler that cannot see into a run
  fails, unless it idles the other tenants, who are within their shares (`-from 2019 -flood sandboxes -faults=false`). The reading has no allowance for sandboxes as a third resource.
- **Two floods have unlike runs.** One must be short of commits, which is excused only at 95% of its CPU. In a quarter of the short mixes it had 91 to 94%, and was then judged on commits, often at under 20%.
  Reports now give that other figure beside each shortfall. We found no controller that holds two floods within 5% through a fault or a change of kind.
- **Its runs turn out to compute for seconds.** A window's worth starts before that is known, and they then share its CPU until their reads are stale. Running them one after another would need sandboxes to be frozen in turn, which was not built.
