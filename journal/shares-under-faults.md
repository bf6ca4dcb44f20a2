# Shares under faults

*Mostly superseded by [one-measure-of-lag](one-measure-of-lag.md).*

**Problem.** [The audit](independent-check.md) failed promise 4 with each of its loads `cpu`, `sandboxes` and `commits`.

**Method.** `faults -strike` made each kind at will. A throwaway build printed every worker's queues, limits and CPU four times a second.
Each trial ran once, on four cores of a machine that other work shared. The audit's faults depend on which node leads, so one seed's trials differ.

## Sandboxes: headroom was free

With no fault the flood had 92% of its share, and with one shard's disks slow 70%. Headroom shared *slots*, rounded down to 3 and 1
where the weights were 2 and 1, and its starts were not charged. Runs that staged slowly held their slots longer, and so started less often still.
The leveller was all that kept the flood near 90%.

| the same strikes of delay, slow disks and power loss | flood's worst window |
| --- | ---: |
| before | 70% |
| a tenant with a queue takes headroom in its turn | 71% |
| and does not draw level by slots held (`a0b8969`) | 94% |

`faults -seed 7 -faults 200 -mix rough -load sandboxes` then had no short window. The worst, for the steady tenant and the flood, were 89% and 85% on `c07f0ba`,
and 93% and 84% on `4a11e14`. So the aim of 90% is missed.

With two slots on each of 18 workers, both shares were rounded up to one, and the tenants landed about 23 and 18 commits a second. A tenant of twice the weight may now have two, which gives 33 and 18.

## CPU: seven causes

We guessed at a long tail of the flood's agents, and at an overshoot of the weights. Both were there, but most short windows had other causes.

| cause | what it did | now |
| --- | --- | --- |
| an outage blocks one tenant's agents before the other's | the other had every core, whichever it was | the other is throttled |
| pacing counted every run | after a fault, quick runs spent the whole budget, and workers computed nothing for 4 to 9 s | only long sleepers spend it |
| restraint left the flood one run, and without it the flood had eight | no CPU while that run committed; or clumps that ended together | runs by weight, and two at least |
| an agent seen asleep once, as in its first call to the mount, stayed idle for good | it escaped those limits | heavy tenants' agents are looked at again |
| light tenants pulled every correction of weight to its bound, and a missed report reset one | 9 to 1 for weights of 3 and 1 | tenants count by their use, and seconds by how much ran |
| gateways ruled out a worker that was behind | the flood had one worker to itself for 4 s | one run goes there anyway |
| a restarted worker hears the flood first, and knows no costs | the flood ran alone, or started 16 agents at once | it waits 0.5 s, and takes first runs to be heavy |

| `faults -seed 7 -faults 60 -load cpu` | short windows, of about 3,200 | worst, steady and flood |
| --- | ---: | --- |
| before | 230 | 0%, 38% |
| throttle while a tenant has no agent; runs by weight | 32 | 87%, 60% |
| throttle while it uses no CPU, since its agents block in the mount; pace only sleepers | 2 | 76%, 92% |
| look at sleepers again; this trial had two blackouts in a row | 95 | 65%, 75% |
| weights, placement, waiting after a restart | 0 | 91%, 87% |
| with 48 seats in place of 12; this one had a long blackout | 14 | 95%, 65% |
| first runs are heavy (`c07f0ba`) | 0 | 92%, 85% |
| every end adds to the pacing budget (`4a11e14`) | 0 | 96%, 81% |

So the flood's CPU has little to spare.

**A regression.** At first only sleepers' ends added to the pacing budget. A flood that never wakes then got almost none, stayed first in line, and held up everyone behind it.
In `noisy-tenant --variant sandboxes --duration 20s --drain 40s --seed 31 --rate 170`, the heaviest quiet tenant's median added wait was 49 and 67 ms before these changes,
and 176, 160 and 45 ms with that mistake. With every end counted it was 90 ms, in one run. Other work on the machine varied, so a smaller cost may remain.

**Options for throttling.** Only the last was built.

- *Freeze everything in an outage.* It stops tenants that are sharing fairly, and misses a fault that strands one tenant's requests at a client.
- *Throttle while another tenant's run waits for the cluster.* A tenant can make its own runs wait, and so idle everyone's CPU.
- *Wait for a tenant that has just been computing, from credit that it earned.* It needs no quick detection. The credit bounds the loss
  without a fault at a tenth, and only signs that no tenant can cause make the wait longer.

A CPU quota does the throttling, since a process in a version 1 freezer cannot be killed.

## CPU: the start of a flood

One more such trial, on `8be2fbd` and a machine with a full disk, had 22 short windows in the flood's first seconds, the worst at 46%. Its record was lost.
A share is first judged at one second of CPU, which this flood is owed after 1.3 s. Starting 0.7 s late gives 46% then, and 22 short windows.

To repeat that, a throwaway driver struck just before the flood began. Anything that delayed its first runs by 0.3 s failed the trial, since the other tenant's agents
computed on. They wait in two places, and each needed a cure of its own.

- *At the worker,* to be accepted and for a new sandbox. A newcomer has no credit, so the worker now keeps some, and throttles the others for it.
- *At the gateway,* which asks the leader before it believes a token. We overlooked that, and throttling alone did nothing for an election. A newcomer now has a head start in weight.

| the flood's worst window, one trial each | before | throttling | and a head start |
| --- | ---: | ---: | ---: |
| the leader is killed | 80%, just short | 81% | 98% |
| the leader is paused for 0.5 s | 76% | 92% | 92% |
| one worker is paused for 1 s | 76% | 64% | 95% |
| 16 other busy processes on the four cores | 85% | 79% | 100% |
| syncs of 50 to 500 ms on sequencers and stores | | | 84% |
| every sequencer is paused for 2 s | 0% | 0% | |

The steady tenant's worst fell from 98% to 94%. The last row is not cured: no worker can know of the flood, so only throttling every agent in every outage would do.

Seed 7 then had 3 short windows, at 77%. After a blackout sandboxes were slow to make, and the first tenant to get one ran alone until it was seen to compute, after 0.65 s.
An agent now waits for late runs once it has been runnable for 0.15 s. The next trial had none, and 94% for both tenants.

Seed 11 had 95, and gave the steady tenant 60%. Three seconds after a blackout a paused gateway kept its requests, and the restart had taken its credit. Tenants now start with full credit then.
Seeds 7 and 11 to 14 then passed, at worst with 83%. Seed 15 had 51 short windows, at 74%: four faults at once kept the steady tenant from one worker for 6.5 s, which no credit covers.

## Commits: the window that ends in a stall

With `-load commits`, the steady tenant asks for 300 runs a second and the flood for 900, at weights of 3 to 1. Both get it all until a stall.
A window with 2 s of that and 8 s of stall delivered 2,400. The steady tenant asked for 3,000 in it, so its share is 1,800, and it got 600.

**No system that lets a lone tenant use the cluster can avoid such windows.**

1. Let tenant A be alone, and land `n > 0` commits in the 9 s before a time `t`.
2. At `t` a majority of sequencers is lost for over a second. By promise 1 nothing new can commit.
3. Tenant B sends its first runs just after `t`. Up to `t` this history is the same as one with no fault and no B, so the system did the same in both.
4. In the window that ends at `t + 1 s`, B's share is the lesser of its demand and its part of `n`, which is above zero. It gets nothing.

The same holds for a tenant that was there all along. Let it land `a` a second and the other `b`, and let `p` be its weight's part. As a stall fills the window its
demand stays at `10a` while deliveries shrink, so its share becomes `p(a + b)` for each second before the stall. That needs `a ≥ 0.8p(a + b)` at all times.
Here the flood would be held to 200 of its 900 a second for ever, on a cluster with room for it. Commits that have landed cannot be taken back, so
such a window also stays short for the first moments of the recovery. The same argument covers CPU, for a tenant that asks for less than its part.

So nothing was built. Under five strikes of up to 7 s (three sequencers, both gateways, the leader, every node, three stores), 273 of 2,142 windows were short, the worst at 33%.
`check` counted all 273 as short only of what was delivered before it was asked for, and the flood's worst was 100%.
Every window that began during or after a stall held.
