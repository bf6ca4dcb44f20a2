# Sandboxes by what they yield

**Problem.** Sandboxes were divided by count, and shares are judged in CPU and commits. A sandbox yields a tenth as much CPU to the audit's sleepers as to its shell agents.
So [nearly every window was short](short-shares-on-idle-cores.md#the-audits-sleepers): 231 of 233 with no fault.

**Design.** A worker keeps each tenant's recent rates of CPU and of commits, for its weight. One that is below the highest in either may start beyond `--slots`.
It stops short of the hard limit by what the other tenants have not used of their parts. That needs nothing from the leader, unlike the overdraft of 0.3.

| option | verdict |
| --- | --- |
| Divide `--slots` itself by yield | Not built. A tenant whose runs sleep for a minute would hold everyone else to its own rate of commits |
| Let memory be the only limit | Not built. Real agents need more than the default's 32 MiB each, so memory limits them first already. For small sleepers, process ids and open files run out before memory does |
| **Give the sandboxes beyond `--slots` by yield** | Chosen. The hard limit is unchanged. But with several backlogs some tenant is always below, so a worker then stays near that limit |

## Trials

The audit's `basic` load ran through 60 faults of seed 4171, on three cores of a busy machine, once for each row. About 1,950 windows were saturated.

| | short | with CPU dated from acceptance |
| --- | ---: | ---: |
| 0.3 | 490 | 199 |
| below 90% of the highest rate of all work, up to twice `--slots` (0f44aa8c) | 1,146 | 1,052 |
| below the highest rate of agents' CPU (91f682e9) | 740 | 445 |
| that, up to what other tenants' parts leave: kept | 477 | 175 |
| the kept code on a fresh seed, 88213 | | 133 |

The first version counted 3 ms of work for each sandbox, which no receipt shows. That and its margin left the sleepers just under 80%.
The margin was meant to keep tenants that are alike from outbidding each other, and did not. The second version ran out of sandboxes whenever a worker was lost.
The worst windows that remain follow a blackout, or the loss of both gateways.

**The audit misdated CPU.** A receipt's wait is only that at the last worker. So when a request had been sent again, its second of work was spread over as much as 50 s before it was accepted.
The last column judges the same records without that. It is not always kinder: the shell agents' worst window fell from 52% to 12%.

`faults/run sleeping-runs-short-share` still fails, at 41%. Its sleepers would need about 43 sandboxes, and the limit is 24.
