# The train

## The problem

A check passes on what lands, so its reads are validated. Under a check of the whole tree, every landing spoils every check that is under way.
At 114f150c, four rivals took 1, 2, 3 and 4 attempts: ten checks and six aborts for four landings. Eight cores landed 1.4 runs a minute.
A merge queue needs one check for each landing. But it has to be told by hand which changes are independent, and we record that.

## Turns, as built

**The invariant** (`internal/sequencer/train`): a run gets its turn when it meets no older run that waits, and no run that has a turn.
Two runs meet if one changes a key that the other, or its check, reads. Nothing else depends on the train: validation alone decides what lands.

| part | does |
| --- | --- |
| `sequencer/train` | one tenant's order, and the guesses. It has no I/O |
| `ledger/trains.go` | a train for each tenant, the calls that wait, and the rule for reservations. None of it is logged |
| `worker/rider` | says what a run changes and what its checks have read, and waits |
| `lifecycle/turn.go` | gives up the slot, and stops the clock |

A `Turn` rides in `Check`, which a leader of 0.5 answers at once, so every turn comes at once there. A worker of 0.5 sends none, and races as it did.
Each `Turn` has all that the leader needs, and a running check sends one at least every 2 s. So a new leader has the plan back by then. It has lost the history, and may start one check too many.

**The order is the runs' serials.** That survives a failover, starves nobody, and puts a run that has already lost near the front, where what it holds is soon released.
A waiter follows the nearest run that it meets, so a landing wakes one run and not all.

### Who meets whom

Changes are known, but for a check's own. Reads are known only as the check makes them. The leader keeps the last pass for each set of directories (an *area*), up to 64 or a megabyte.

| a run is taken to meet | because |
| --- | --- |
| what its agent and its running check have really read | the worker reports that after 200 ms, and then less often |
| what the narrowest pass that read its own changes read | a check of the affected packages reads a run's package and its neighbours. A wider pass belongs to a package that imports it |
| every run, if all passes read its changes, one of them for another area | under a check of the whole tree, a change to a file that no check reads is still spoiled by the others |
| every run, if the last two passes rewrote one file | such as a log or a lockfile |
| the first of its command, or of its area, until that has read nothing new for a second | nothing is known yet. This is the only wait with no evidence behind it |

A wrong guess that they do not meet is found by the reports. The later check is stopped and waits, once, with no abort. If it is too quick for that, it loses as it did before, and that counts.
It then waits for its turn *before* it asks for the next attempt, since that attempt may hold all that it reads.

A seeded model (`TestBurstsWasteFewChecksAndAlwaysEnd`) plays 200 runs over 40 packages, some far busier than the rest, with no history. Checks begun for 200 landings, five seeds:

| the check reads | first design | with the wait in each area |
| --- | ---: | ---: |
| the whole tree | 200 | 200 |
| its own package | 238 to 301 | 200 |
| a family of four packages | 228 to 334 | 213 to 222 |
| its package and one that it imports | 265 to 309 | 229 to 239 |

The excess is checks that were stopped at their first report. The first design also let one running check stand for the history. When that check hung and lapsed, all its followers began at once: 332 checks for 147 landings.
So a check that has settled now leaves a partial pass, and that seed takes 178.

### Never stuck

One rule covers a hung check, a worker with no sandbox left, a parked commit and any cycle through messages or reservations: **a turn lapses** once it has read nothing new for three times as long as recent turns took,
and at least 10 s (20 s with no history). Its check goes on and may land, but nobody waits for it. A run that is slow by nature gets twice its own last turn. A lost worker's runs drop out with its lease.

A run with reservations waits like any other, since rivals for its file would only queue behind it. It goes at once if it has the token, or if another tenant or a run in the train waits for it.
So promise 5 rests on the reservations as before, and the train makes no other tenant wait for longer.

### Options that were not taken

These were reasoned about, and not built.

| option | why not |
| --- | --- |
| one queue for each tenant | it makes independent packages wait |
| reserve a check's reads from the first attempt | exact, but the waiter keeps its sandbox, two checks of the whole tree deadlock, and other tenants' commits park |
| wait only after a first loss | seven checks for four landings |
| log the order | a record for each turn, to save one check at a failover |
| let a waiter pass older waiters | a wide change would starve |
| tell a waiter early that its agent's reads are stale | the agent may go stale again before its turn, so it costs more aborts |
| excuse a check that lost to the train from the count of aborts | a commit that is turned back counts, and the count is what leads to the token |

### Limits

- A run is compared with the nearest 256 waiters and 256 turns, by up to 128 of its keys. Past that, it may race.
- Checks that meet only through a search's result are not seen to, and race.
- Turns land one run for each check's length among runs that all meet. That equals a serial merge queue. Beating it takes checking ahead.
