# Mending a failed check

## The problem

At 114f150c a failed check ended the run, even one with `--repair` and an open branch. The model never saw the failure, and a second run paid for all of its turns again.
A call to `submit` could not return it either, since the agent was stopped before any check.

## As built

**The invariant** (`lifecycle/mend.go`): a check fails on a branch of its own, which is closed, and the run leaves the train. Handing the failure back only unseals the agent's branch, in the same attempt.
Mended work then lands as any does. So the ledger is unchanged, no abort is counted, and there is nothing of the check's to undo.

An agent that can mend is a *waiter*: it lives through its checks, with its branch sealed and its calls held. The checks share its slot, and it lends that while it waits in the train.
If it kept the slot, a worker full of waiters would hold up the head of the train until its turn lapsed. One sampler speaks for both sandboxes, or each would overwrite the other's memory and threads.

| what ends a loop | why |
| --- | --- |
| five failures, or one fewer than `--max-attempts` | a model that always changes something |
| the same work failing twice | a loop that knows only of conflicts. One repeat is left for a flaky check, or a trunk that has been fixed |
| a repair command that fails or changes nothing | it ends as in 0.5, after one check and with the same kept changes |
| the attempt's clock, which takes over the check's | the leader's own limit on the attempt then still holds |

A first draft kept the digest of the failed work for the whole run. An agent that was run again after a conflict, and made the same first draft, would then have been told nothing. The digest now goes with the branch.

## Who has to ask

Everyone. A caller that has not asked sees what 0.5 did: a failed check ends the run. `mayTakeBack` alone decides.

| caller | asks with |
| --- | --- |
| an agent | `submit --mend`, or the socket's `submit_or_mend`, which Go and Python call |
| an open branch | `branch commit --mend`, or `CommitRequest.mends` |
| a repair command | `--mend` beside `--repair`, or `RunSpec.mend`. A worker of 0.5 would ignore that, so it is refused until every node is upgraded |

Both coding agents' scripts ask. A failure exits 7, where a conflict is 6.

## Work that is done twice

A conflict drops writes, and a failed check drops none. So a program that redoes its work after any failure has it twice, and lands that if the check then passes. That program was right under 0.5 if it had one file, as in the manual's own loop.
Effects cannot tell it from a mend: both read the draft and write something else. Three designs tried to give the feature to those who had not asked, and each landed some work twice.

| design | what it missed |
| --- | --- |
| exit 6 for both, and every `--repair` command gets the failure | [any loop or command that knew only of conflicts](bugs/old-repair-does-its-work-twice.md) |
| turn an open branch back if it repeats a command from before the failure, unless `commit` has `--mended` | [a loop with a new command](bugs/loop-with-a-new-command-works-twice.md). It also asked a flag of everyone who ran their tests again |
| exit 7, and a repair command whose text lacks `BRANCHYARD_CHECK` must change nothing when it is run on its own result | [`until branchyard submit`](bugs/loop-on-any-failure-works-twice.md). It also ran such a command twice, which may be two calls of a model |

We had turned down a flag because nobody would get the feature unasked. That was the wrong weight: asking costs one word, and guessing cost a wrong result in a program that had been right. All of the guessing is gone.

| option that was not taken | why not |
| --- | --- |
| drop every write, as a conflict would | safe for all, but `sed -i` then has no draft to mend |
| exit 1 and stay open | `until branchyard branch commit` still goes round, and a script that stops leaves a live run |
| take a read of standard input for knowing | commands of 0.5 read it too |
| refuse the repeated command itself | a loop that ignores the error goes on with empty output, and lands that |
| one flag for the whole run, which also changes `submit` | whoever starts a run seldom wrote its agent's loop |

## Options that were not taken

These were reasoned about, and not built.

| option | why not |
| --- | --- |
| stop the agent, and start it again with the report | it loses its memory, and a shell loop around `submit` cannot work |
| count a failure as an abort | five failures would hand out the token, which stops everyone, and a sixth attempt could not be mended |
| a stale path named `check:required` | a loop over `$BRANCHYARD_STALE` would make a file of that name |
| begin a new attempt, to drop what the check reserved | the token's holder could go stale between the two |

**What remains.** A hold lasts as long as its attempt. At first a reserving attempt's failed check left the whole tree held while the agent mended, and writers were parked. So a check that may be mended now holds nothing, at the cost of one more abort if it loses.
Once a check has lost, and in the last two attempts, its reads are still held until the attempt ends or is [overdue](overdue-holders.md). To lift that, the ledger needs a call that releases some keys.
A waiter's open branch cannot move while it waits in the train or is being checked. Waiters also [keep their memory](bugs/waiters-checks-overfill-a-worker.md), so fewer agents work at once.

## The receipt's split

A receipt is stored for every run. So it stores only what cannot be worked out: the checks' and set-up's time and CPU if there were any, and the part of the wait that came before the acceptance.
A run with no check pays for that one number: 3 or 4 bytes up to 16 ms, 5 up to 2 s, and none for no wait. The agent's part is the rest of the leader's interval, so the parts add up by construction.
Storing the agent's time would have cost 5 or 6 bytes, and left out the commit, which follows the receipt's making.

## How it was tested

In the simulation, tools of the checked tenant spoil their first draft and mend it by each of the three ways, beside refreshes, moves, kills, failovers and checks that are made ahead. A quarter do not ask, and must be handed nothing. A failing check writes a file, and what lands must equal what the tool does alone.
Before repair commands had to ask: of 300 seeds, 44 handed back 142 failures, and 112 such runs landed. In 150 more, all of the train's story, there were 629 and 483. None broke a rule.
