# The train

## The problem

A check passes on what lands, so its reads are validated. Under a check of the whole tree, every landing spoils every check that is under way.
At 114f150c, four rivals took 1, 2, 3 and 4 attempts: ten checks and six aborts for four landings. Eight cores landed 1.4 runs a minute.
A merge queue needs one check for each landing. But it has to be told by hand which changes are independent, and we record that.

## Turns, as built

Two runs meet if one changes a key that the other, or its check, reads. **The invariant** (`internal/sequencer/train`): a run *starts* when it meets no older run that has yet to, and fewer started runs than the *window*.
It has the *turn*, and may land, when it meets no run that started before it. A window of one gives plain turns. Nothing else depends on the train: validation alone decides what lands.

| part | does |
| --- | --- |
| `sequencer/train` | one tenant's order, and the guesses. It has no I/O |
| `ledger/trains.go` | a train for each tenant, the calls that wait, and the rule for reservations. None of it is logged |
| `worker/rider` | says what a run changes and what its checks have read, and waits |
| `lifecycle/turn.go` | gives up the slot, and stops the clock |
| `train/ahead.go`, `lifecycle/ahead.go`, `branch/cargo.go` | [checking ahead](#checking-ahead) |

A `Turn` rides in `Check`, which a leader of 0.5 answers at once, so every turn comes at once there. A worker of 0.5 sends none, and races as it did.
Each `Turn` has all that the leader needs, and a running check sends one at least every 2 s. So a new leader has the plan back by then. It has lost the history, and may start one check too many.

**The line's order is the runs' serials.** That starves nobody, and puts a run that has already lost near the front, where what it holds is soon released. A new leader's line is empty, so the first run to reach it has the turn, and the rest fall into that order behind it.
A run that has started keeps its place, so an older one that comes later spoils no check. A waiter follows the nearest run that it meets, so a landing wakes one run and not all.

### Who meets whom

Changes are known, but for a check's own. Reads are known only as the check makes them. The leader keeps the last pass for each set of directories (an *area*), up to 64 or a megabyte.

| a run is taken to meet | because |
| --- | --- |
| what its agent and its running check have really read | the worker reports that after 200 ms, and then less often |
| what the pass of its area read, or else the narrowest pass that read its own changes | a check of the affected packages reads a run's package and its neighbours. A wider pass belongs to a package that imports it |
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

The excess is checks that were stopped at their first report. Preferring the pass of the run's own area then took the last row from 240 to 248 down to 214 to 225, on three other draws. The first design also let one running check stand for the history. When that check hung and lapsed, all its followers began at once: 332 checks for 147 landings.
So a check that has settled now leaves a partial pass, and that seed takes 178.

### Never stuck

One rule covers a hung check, a worker with no sandbox left, a parked commit and any cycle through messages or reservations: **a turn lapses** once it has read nothing new for three times as long as recent turns took,
and at least 10 s (20 s with no history), or once it has lasted ten times that. Its check goes on and may land, but nobody waits for it. A run that is slow by nature gets twice its own last turn. A lost worker's runs drop out with its lease.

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

## Checking ahead

Turns land one run for each check's length among runs that all meet, as a serial merge queue does. So a run that has started, and lacks the turn, checks at once on top of those ahead.

1. Before any check, a run sends the leader its *cargo*: the files that it would land, up to 256 KiB. Only started runs do, so the window bounds the memory. The leader passes cargoes to those behind.
2. The leader rebases their edits. The worker makes a branch with the cargoes and then its own changes, and runs the set-up and the check under an observation (package `seen`). That branch never commits, and holds nothing. The worker keeps the record, the writes and the verdict, and gives up its slot.
3. At its turn it makes the real check's branch, with no sandbox, and asks whether the record holds there. That records the reads. If it holds, and the settings are the same, the verdict stands and the writes are made again. If not, the check runs for real.

**The invariant:** a verdict counts only on a branch that commits and is shown to have all that the check saw. So a cargo may be lost, stale or wrong, and the ledger is unchanged.
A time limit, a lack of memory or any refusal that a check meets ahead is no verdict, since it may be another change's doing.
With the comparison taken out, 7 of 10 seeds of the train's story and `check-ahead-counts-only-if-it-holds` fail.

| when | the leader |
| --- | --- |
| a check fails ahead | keeps its run's place, since the fault may be further ahead, but puts no check on top of it |
| a run that others are on top of fails, lapses or leaves | has their checks stopped and made again without it, and halves the window, down to 2 |
| a run lands on a check that it made ahead | widens the window by one, from 4 up to 32 |
| a result is of no use though all went to plan | narrows it to 2. After two in a row it closes for 16 landings, and then for twice as many, up to 256 |
| the last real check could not have been recorded, or rewrote the same file as the one before | keeps to plain turns. So nothing runs ahead until a first check has passed |

Going ahead on the first check of an unknown area wasted up to 261 checks for 200 landings in the model, so those runs wait for that check's report: 208 to 240.

### What it adds

In the model, with cores for all and a check of the whole tree that takes 2 s on average (three seeds):

| | turns: seconds (checks) | ahead |
| --- | ---: | ---: |
| 200 good changes | 383 to 401 (200) | 25 to 28 (200) |
| a fifth of them bad | 381 to 395 (200) | 147 to 173 (345 to 351) |

On real processes, `checkedruns` landed 40 changes to a generated tree of 1,000 files, on two workers. The check read every file and slept for 2 s, so it stands for one that has cores to spare.
All trials shared three cores of an overloaded machine, up to four at a time. Each figure is one trial, and none broke a rule or had an abort.

| landed a minute | git's queue | turns | ahead |
| --- | ---: | ---: | ---: |
| all good | 28 | 21 | 182; 174 |
| a fifth bad | 23 | 18 | 31; 32 |

With 200 good changes it landed 192 a minute. A lone run took 2.4 to 2.8 s, against 2.1 s for git. Turns alone are slower than git's queue, since each check also makes a branch and a sandbox, and reads through the mount.

A real `go test` with a set-up step is made ahead too: of five rivals in `golang.org/x/mod`, four were, and each was checked once. Its speed was not measured on idle cores.

Narrowing the window only once for each bad change, and not for each check that it fails, took 135 to 148 s in the model with a fifth bad. That cost 411 to 469 checks, so it was dropped.

Two more were played later, with 60 changes, a check by package and 32 cores, and dropped. Leaving the window alone when a failed check [names only runs ahead of it](naming-suspects.md) took 11 s in place of 12.
A first window of 16 or 32 on top of that took 10 s, but on four cores up to 139 checks in place of 82.

### Options that were not taken

| option | why not |
| --- | --- |
| cargoes in the branch's snapshot, under made-up versions | it would let git show only the run's own change. But the worker's caches are keyed by version, so a mistake there is a wrong answer for another run |
| have the ledger accept a check "as of these commits" | a new rule of validation, where comparing by value needs none, and also accepts a result whose failed predecessor it never read |
| run a check again after it fails ahead | simpler, but each bad change would take a whole check's length at the head of the train |
| fetch cargoes from the other worker | no bound on their size, but workers reach each other only for moves |

## What remains

**Checks that use git are not made ahead.** That includes most checks of the affected packages, and `go build` of a main package without `-buildvcs=false`. They get plain turns, and run side by side where they do not meet.
On the branch that is ahead, `HEAD` has the cargoes too, so `git diff origin/main` would name too much. To lift this:

1. Give `Checkout` the set of paths that came as cargo. Have `gitrepo` (`addPending`, `loadPending`) put them in a commit between the trunk and `HEAD`, and point `origin/main` there.
2. Add git's answers to the record by value: the run's own list of files, with both sides of each. Any other use of the history keeps the record partial.

Smaller gaps:

- A run with several checks is not made ahead, and nor is one that has lost a check's reads.
- All of a check's writes are made again at its turn, scratch included, which is serial. For `node_modules`, only what `Seal` would commit is needed.
- A search that the runtime declines, such as `find -printf`, makes the record partial, though the real tool then answers through the mount.
- After a failover the order of the started runs is lost, and their results may miss.
- Admission alone decides whether there are cores for a check that is made ahead. On cores that one check fills, going ahead gains nothing, and costs CPU when changes fail.

[Batches](batches.md) build on all of this.
