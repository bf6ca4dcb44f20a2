# Runs that a fault strands

*Mostly superseded by [one-measure-of-lag](one-measure-of-lag.md).*

**Problem.** [The audit](independent-check.md) gave a steady tenant 55% and 77% of its share when a fault kept its new runs from arriving.
The flood's accepted backlog was at the workers already, and took every sandbox. Holding that backlog while a worker reaches no gateway was not enough, for two reasons.

- A client takes 3 s to give up on a paused gateway, and the workers hear the other one all that time.
- After both gateways were down, clients were back 1.5 s later than workers.

| option | verdict |
| --- | --- |
| hold every backlog while a gateway is silent | If no client used that gateway, the flood loses 3 s while the others go on. We reckoned 85% for it, and 76% at 4 s |
| hold the flood to its share of the slots | We reckoned 83% for the steady tenant, which leaves no slack |
| have clients give up sooner | A busy gateway would lose its connections with no fault |
| hold a backlog only while a fault may strand runs, and a third of what usually runs is missing | built, in `ce799c8` |

A worker whose sandboxes are contested now probes the gateways in turn, ten times a second in all. Nothing else changes without a fault.

## Measured

Each trial ran once, on three to five cores of a machine whose load average was between 20 and 300. The load is `neighbours`, on 18 workers.
Clients keep to the gateway that last worked, so the second fault needs the first: `-strike "kill:gateway-2 1s; kill:leader pause:gateway-1,store-1 5s"`.

| the steady tenant's worst window | before | after |
| --- | ---: | ---: |
| the leader dies, and the gateway in use and a store are paused | 77% | 89%, 92%, 97% |
| one gateway is paused and the other killed, by `-strike` | 84%, 95% | 95%, 98% |
| the same in `-seed 7 -faults 40`, where a blackout follows | 55% | 95%, 93% |

The first row costs throughput: the two tenants landed 381 commits in the ten seconds from the fault, against 448. In twelve deaths of the leader alone they landed 467 to 485, and the worst window had 94%.
With `-seed 7` and 50 or 60 faults, the loads `basic`, `sandboxes` and `cpu` passed, at worst with 86%, 92% and 87%.

## What still fails

Both trials of `-seed 7 -faults 40`, and one of `clauses` with 60 faults, failed. Each had a shard with no majority, which gave the flood 25 to 34%. There were three other cases, once each.

- **The gateway in use is cut off from half the workers for 16 s: 71%.** It still answers its clients, so they stay. The flood had a backlog of 30 s on the other half, and had those workers to itself.
  Holding that long would idle half the cluster. Levelling held the flood's commits for up to 3 s, and then let them go together.
- **A blackout cut the second wave after an outage: 76% for the flood.** Its runs had started a little after the steady tenant's, perhaps because of this wait.
- **The first wave after a blackout: just under 80%.** It was 26 commits of a share of 33.

For the last, `ce799c8` also had a restarted worker hold a lone tenant's backlog for 2 s, and the trial above had that rule. In 14 blackouts with the load `clauses` the steady tenant's worst was 88%
with it, and 88% in 14 without. So `c2c889e` removed it, and the audit's 63% is neither repeated nor mended.
