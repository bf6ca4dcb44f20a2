# Tenants within their shares

**Problem.** In generated mixes of floods, a tenant that never floods fell short in a quarter of them. [Lag](one-measure-of-lag.md) helps a tenant only once it is behind.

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
| lag no longer sets weights for CPU | 53, 46 | 8, 8 | 60%, 75% | kept |
| a tenant may always hold a part of the seats | 62, 54 | 13, 9 | 78%, 77% | kept |
| runs start no faster than the cores could serve them | 54, 54 | 12, 9 | 78%, 77% | kept |
| nobody skips the order of starts | 54, 54 | 10, 9 | 76%, 77%; short windows 10%, 7% | kept |
| a tenant within its share starts on a local credit | 56, 54 | 11, 11 | 72%, 12% | dropped |
| it has 8 times its weight for starts | 53, 54 | 11, 12 | 79%, 78% | dropped |
| the window ignores calls that spanned a stall | 52, 54 | 11, 11 | | dropped |
| pacing ends after three calm seconds | 54, 54 | 12, 11 | | dropped |
| a tenant that is short of commits is favoured by 15% in work, or 30% | 53, 54, 55 | 11, 11, 15 | | dropped |

**Local credit** was the design that we expected to win: a token bucket at each worker, filled at what the tenant could have had. But those amounts add up to more than the worker has, so in a crowd everyone had credit.
The leader's flag has the same flaw, and is safe only because it sets nothing but CPU weights, and stops at 80% of a share.

RESULTS

## What cannot be kept

Most of the short mixes that remain are a flood's own, and of three kinds.

- **Its runs hang.** A tenant offers 260 ordinary runs a second, and 4,900 that sleep for 5 s and fail. There are 192 sandboxes, which may be overdrawn to 384. Nothing tells the two kinds apart before they start,
  so at most 80 runs a second start, and 4 of those commit. It is owed over 100 commits a second, unless it has 95% of its share of CPU, which would take more than twice those sandboxes. So any scheduler that cannot see into a run
  fails, unless it idles the other tenants, who are within their shares (`-from 2019 -flood sandboxes -faults=false`). The reading has no allowance for sandboxes as a third resource.
- **Two floods have unlike runs.** One must be short of commits, which is excused only at 95% of its CPU. In 13 of 53 short mixes it had 91 to 94%, and was then judged on commits, often at under 10%.
  Reports now give that other figure beside each shortfall. We found no controller that holds two floods within 5% through a fault or a change of kind.
- **Its runs turn out to compute for seconds.** A window's worth starts before that is known, and they then share its CPU until their reads are stale. Running them one after another would need sandboxes to be frozen in turn, which was not built.
