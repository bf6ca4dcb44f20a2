# Onsets, restarts and stored backlogs

**Problem.** [The last entry](what-is-left-of-shares.md) left a lost zone and unlike backlogs worse than in 0.5, and blamed the first on the number of sandboxes.

**Method.** A build logged, for each tenant at each tick, which rule kept its next run waiting. Histories gave the CPU of each tenant as the judge dates it. Trials had three workers on eight cores of a busy machine.
Each figure is one trial, and seeds 1 to 8 were used for tuning. The same seed of five unlike backlogs varies by 70 windows.

## A lost zone: restarts, not sandboxes

Each worker used 800 to 1,000 places of the 1,838 that it may. The flood had held far more than its part, so 130 of its runs started again on each. They counted as its starts,
which kept it level with the others, and it began no new run for ten seconds. The judge dates their CPU from their first start, so it saw almost none.

Only a new run now counts towards the level. Seed 1 had 67 and 60 short windows before, and none after.

## A stored backlog gave way to floods

A backlog in the durable queue [gives way to new runs](overload.md#a-backlog-that-gives-way). It did so to a flood's too, and waited by that rule in every tick, though its tag was the lowest.

| it stops giving way | its windows short of CPU, with one backlog and then four | `bench overload` at twice the capacity |
| --- | --- | --- |
| never, as before | 191, at worst 45% | |
| while any new run has waited 0.2 s | 19, 76% | never recovered |
| for 3 s after a new run is refused | 99, 63% | recovered in 30 s |
| while 64 new runs wait, or half a second of starts | 178, 54% | in 20 s |
| that, or while one has waited 3 s: kept | not counted | [not shown](#results) |

The trap is that a backlog which does not give way delays new runs, and so looks like a flood. The first two signs keep themselves on.

## Enforcing shares of CPU

Runs that compute for 2 s had 1.5 to 3 cores, where their share was 1.1. Other tenants had 80 runnable threads meanwhile, so the cores were not idle.

| five unlike backlogs at once | short of 401 | cores of the long runs |
| --- | ---: | ---: |
| weights of 8, 1 and an eighth | 270, 343 | 1.5 to 2.3 |
| weights that halve down to a 64th | 334 | 1.3 to 1.9 |
| that, and no one tenant's threads fill the queue for the cores | 288, 362 | 1.4 to 1.8 |
| that, on one worker with all eight cores | 336 | 1.3 to 1.6 |
| `cpu.idle` for a tenant that is well ahead | 272 | 1.5 to 1.6, and sandboxes were made more slowly |
| a quota for it, while others have threads for all the cores | 241 | 1.0 to 1.4 |
| a 32nd of the cores, lifted while cores are idle; and with fewer threads for a tenant that is ahead | 288, 331; 293 | 1.0 to 1.4 |

- **A low weight does not hold long runs back, with shared cores or without. A quota does.** Each worker then measured 0.37 to 0.44 cores for each of two equal tenants, second by second.
- **The judge's count hardly moved,** and with one backlog and then four it rose from 191 to between 217 and 244. The long runs were now short at their onset, for the reason below.
  So the quota is out. It is in the history, as "Try a CPU quota for a tenant that is far ahead". It is worth another try once a receipt says when its CPU was used.
- **Bounding one tenant's part of the queue was wrong.** With only two backlogs, it made the long runs' tag the virtual time: 150 short windows, against none.

## Why an onset stays short

A receipt has one CPU time, which the judge spreads over its run's life. A tenant with few commits needs 95% of its share by that dating, or it is owed commits too.
Three such tenants share nearly all the CPU, so none has 5% to give. With the quota, nearly every short window held an onset or the 10 s after it.

- **Runs that compute after a sleep of 3 s look like runs that sleep for 12 s and never compute,** until the first wakes. The second kind is within its share, so four fifths of its 96 runs a second must start.
  At that rate the first kind starts 230 runs, which is 16 s of its share. A scheduler that does not know which is which must wrong one of them, or go on starting runs that wait 15 s for a core.
  That last would satisfy the judge, and triple their lives. It was not built.
- **Twenty long runs that start together each get a twentieth of the share,** and live 25 s or more. Their first seconds are dated at the mean of that, though the share was larger then.
  Stopping their starts after 0.4 s of computing left 42 such windows of 107.

So the target of a tenth of 0.5's short windows is missed, and needs foresight or finer receipts.

## The rest

- **`noisy-tenant` on four cores** is bound by making sandboxes, which takes locks of the whole machine. The flood had the lowest tag and the highest weight, and its runs waited up to 3 s each for a sandbox.
  Other work on the machine took the same locks, so only an idle one can measure this.
- **A wide commit** of the brief's case was 1.1 to 1.9 s late over two attempts, where about 1 s is allowed. Its own 800 files took 0.4 to 0.9 s an attempt, and holders 0 to 0.9 s.
- **`chaos`** is hardly ever saturated. In the one trial that was, three tenants each had a run or two in line for 50 s, behind a holder that thinks for a minute and had lost its worker.
  Their shares were three or four runs.
- **`sleeping-runs-short-share`** has 24 sandboxes at most, for runs of 4 s and of 0.3 s. The slow tenant has 80% of its share only if the quick one lands at most 1.5 times as many, which is 5.4 and 8.1 a second.
  The quick one lands about 13 on its four places alone. So no scheduler keeps both the promise and the rate of commits there.
- **`reservations`.** At its share the flood holds 96% of the files that others write, and an attempt that holds none survives once in 8,000. Only cohorts in lockstep could serve it,
  and every other commit would then wait up to 2 s. That was not built.
- **Commit p99 of over a second** in a [saturated cluster](cold-workers.md) is the buffer of held commits. At 1.4 times the capacity it was 2,661 ms, and 97 without the holds. In 0.5 it was 1,223 and 92, with 96 short windows against 34.
  Just below the capacity both had 60 ms, and held nothing. A tenant is never held once its share of a window is ten times the root of its live runs.
- **Pacing sleepers by the ends outside stalls** changed nothing in five modelled outages.
- **Rules.** Without the starts' own credit at their gate, and with one commit of credit for four, 58 modelled mixes did not change. Both are gone.
  Removing the bookings, the tokens, either doubling for sleepers or the quick window each failed a test, so those stay.

## Four clusters on one machine

Sixteen trials of the brief's case, its faults and the crowd ran four at a time, each on eight of 32 idle cores. **They went badly:** 76 to 379 commits a second, and 0 to 501 short windows, with a median of about 250.
Under 60% of the cores were used, and only fairness was violated. The histories were not kept.

A sandbox takes 3.7 process ids, so four such clusters need about 35,000, and that machine probably had 32,768. To see what a shortage does, one cluster ran under a limit of 6,000.
It did not collapse: it landed 220 to 270 a second throughout, where it otherwise lands 400. But 1,797 runs were aborted with `cannot_start`, 181 of 422 windows were short, and again only fairness was violated.
So ids can explain those trials, except that the clusters which started last were short from their first second. That looks like the kernel's locks. Admission does not know how many ids are left, which is still open.

## Results

These are fresh seeds on eight cores, while other tests filled the rest of the machine. A cell has each trial's short windows, and then its commits a second.

| | 0.5 | now |
| --- | --- | --- |
| the brief's case | not run | 6, 0, 0; 393, 408, 409. The 6 were one wide commit, in its third attempt |
| the leader's zone is killed | not run | 62, 36, 0; 323, 329, 336 |
| the leader is killed; a worker is; all 40 are over their shares | not run | 0; 0; 0, one trial each |
| five unlike backlogs at once, of 401 | 352, 373, 386; 115, 121, 136 | 269, 262, 318; 159, 174, 206 |
| one backlog, and then the other four | 211, 240, 243; 113, 128, 142 | 202, 209, 195; 146, 127, 147 |

The flood was short in neither of the first two trials with a lost zone. In the first, which shared its cores with three others at its start, eight quiet tenants were short while the lost runs started again.
The second had one wide commit that waited 9.5 s for holders. No quiet tenant was short beside unlike backlogs.

**`bench overload` did not recover** in its one trial of this code, nor in the next with the code before it. They landed 105% of the capacity, and their last medians were 208 and 179 ms, against 48 and 33 before.
No new run waited 3 s in the first, so the new sign of a flood is unlikely to be the cause. It needs an idle machine.

`noisy-tenant --rate 480` ran on four cores of an idle machine, in turn with 0.5, on two fresh seeds. A cell has the short windows of 201, and the commits a second. The worst share was always the flood's.

| | 0.5 | now |
| --- | --- | --- |
| `sandboxes` | 42, 261; 55, 270 | 81, 282; 7, 287 |
| `conflicts` | 184, 268; 183, 280 | 182, 283; 155, 287 |

In 100 fresh mixes of `sharemodel`, a tenant that never floods was short in 12. Five were near a fault, and four beside a flood that reserves its files.
`chaos` with seven kills, pauses and partitions had 2 short windows of 2 that were saturated, and none that was saturated on two other seeds.
