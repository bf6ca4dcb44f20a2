# Admitting runs by busy seats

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

**Not settled.** Eight times the seats gave a lone tenant no more within this machine's noise (docs/tenants.md), so 12 for each
core was kept. On quiet hardware, or with a slow network, a larger window may batch better.
