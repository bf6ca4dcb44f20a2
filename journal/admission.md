# Admitting runs by busy seats

*Mostly superseded by [one-measure-of-lag](one-measure-of-lag.md).*

**Problem.** The validator, the stores, sandbox slots and CPU each had a fair queue, and a flood still ruined everyone. All
figures are `noisy-tenant` on 8 cores that other work shared; the code without admission is commit 6ea47e7.

| `--variant commits` | commits/s | attempts a commit | quiet tenants' commit p99 | quiet runs killed |
| --- | ---: | ---: | ---: | ---: |
| inline, `--rate 2500`, fair queues only | 567 | 3.2 | 13 s | 141 |
| inline, with admission | 922 | 1.00 | 63 ms | 0 |
| process, `--rate 400`, fair queues only | 144 | 1.3 | 30 ms | 1,023, by the time limit |
| process, `--rate 300`, with admission | 237 | 1.00 | 32 ms | 0 |

Tens of thousands of accepted runs waited in places that know no tenants, and their reads went stale while they did. A fair
queue after the fork is too late.

**Options.** Only the last was built.

- *A rate or a window at each gateway, steered by commit latency.* A gateway sees only a run's start and end, so it cannot tell
  a thinking agent from a queued one. And a quiet tenant alone on one gateway would be throttled for a flood on another.
- *Refusing by share at the sequencer.* Each refusal would cost a lookup and four hops, and a share of a capacity needs the capacity.
- *A window of busy runs at each worker.* It needs no estimate of capacity, and every tenant is present on every worker.
  Gateways only repeat workers' refusals, which is what makes a 100-fold flood cheap.

For a sandbox, busy has to be observed. The worker reads its threads' states after 20 ms, and ever less often until it sleeps.

**Seats alone were not enough for latency.** Shares were 93% or better in every variant, but heavy floods filled the seats with
enough work to slow others. Letting slow commits of quiet tenants shrink a flood's seats (15b2f7f) took their p99 from 120 to 53 ms
for `reads`, 175 to 87 ms for `bytes` and 165 to 71 ms for `conflicts`.

**Reservations took four tries.** The ledger's guard kept shares above 100%, but 4 to 7% of quiet commits were parked, for a
p99 of 1.9 s. Killing holders sooner would break the promise that only a share outranks a reservation, so a flood's reserving
attempts are delayed instead.

1. One attempt every 10 s, once the flood has parked somebody: 1.9 s. The first holders do the damage.
2. Also at once for wide footprints: 1.8 s. We guessed that gateways' refusals emptied the worker's line, and hid the flood.
3. Remembering the flood for 20 s: 1.9 s. A timeline then showed nearly all slow commits in three seconds near the start.
   Wide runs reserve after their first abort, which came before the one second of backlog that marked a flood.
4. Marking a flood after 200 ms of backlog: 83 ms.

**How many seats.** On a busy machine, eight times the seats first seemed to give a lone tenant nothing. On a quiet one, 12 for each core left 17% of the
cores idle, and 24 took `commit-path` from 13,000-14,200 to 14,000-16,200 commits/s. Few seats are there to keep modest tenants quick, so they
double when no such tenant is present. More does not help. On 8 quiet cores, three alternating runs each:

| seats a core | inline commits/s | commit p99 | process runs/s |
| ---: | --- | --- | --- |
| 24, kept | 7,472, 9,560, 10,950 | 30 to 50 ms | 434, 473, 477 |
| 48 | 9,169, 9,879, 10,315 | 72 to 75 ms | 401, 406, 478 |
| 192 | 7,430, 8,588, 9,754 | 83 to 117 ms | 432, 436, 438 |

Beside other work, 192 gave inline runs 17% and 23% more, so a slow disk or network may still want a larger window.

On 4 cores, twice the seats was too few. In four alternating runs on a busy machine, 96 gave 3,750 to 4,040 commits/s with a p99 of 40 to 45 ms, 192 gave 3,960 to 5,290 with 66 to 82 ms,
and 768 gave 4,160 to 4,700 with 135 to 176 ms. So a tenant that is alone now has 192 at least.

**Refusing by age refused the wrong tenant.** A run was refused after waiting 10 s while others started. The audit cut off three sequencers for 14 s,
and a tenant that sent only 20 runs a second was refused four times: its 280 delayed runs arrived after the stall, so they did not count as part of it.
A run is now refused for its age only while its tenant's backlog is not shrinking, or after a minute (1218c66). Two more such trials refused none.

**A flood of conflicts paid twice.** `--variant conflicts --agents inline --rate 850` on 4 busy cores once gave the flood 53% of its share, and the others a commit p99 of 340 ms.
It comes back whenever `--rate` is so far above the capacity that the quiet tenants are over their shares too. Other busy processes alone did not bring it back. There were three causes.

- Each attempt was paid for in advance at the usual cost of a whole run, and the next one even while it waited in line. Thousands waited. Attempts are now paid for singly, as they start.
- Levelling parked the others' commits for a tenant that could land one commit at a time. It now gives up on a tenant that loses 60% of its attempts.
- The checker [did not charge failed attempts](judging-fairness.md).

| 4 cores, about 650 commits/s, judged by the new checker | the flood's commits and CPU | quiet commit p99 |
| --- | --- | ---: |
| before, `--rate 1200` and `1500` | 78%, 61% and 73%, 57% | 741 and 903 ms |
| after | 100%, 98% both times | 36 and 40 ms |
| after, `--rate 1200`, with that credit taken out of the checker again | **56%**, 97% | 42 ms |

With all ten nodes on two busy cores, attempts last over a second, outlive their seats and pile up. One such run still gave the flood 79% of its CPU.
