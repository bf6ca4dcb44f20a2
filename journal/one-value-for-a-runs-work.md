# One value for a run's work

**The problem.** Six paths began a branch and four saved one, and each chose its own fields. A tenth of the sampled bugs since 0.4 were in a run's work across repairs, snapshots and applies (model-labelled).
Comparing the lists found [one more loss](bugs/move-loses-a-restarted-branchs-work.md). No generator moved a branch, so nothing would have found the next.

| option | verdict |
| --- | --- |
| Send the missing field | It mends one loss, and leaves the habit |
| Save `Run` and `session` by reflection | Most of their fields are locks, contexts and ports, and the stored snapshot has a form already |
| **Gather the rest in a few types, with one `save` and one `begin`** | Chosen. Reflection is used only by the test |

The types are split by how long they last: a `record` for the run, an `account` for its latest branch, and a `standing` for one session. One type would not do, since a check shares the first two and has its own third.
A source of a branch says which parts of the account it drops. Stored snapshots keep their fields, and all that is new travels only in a move.

## What the generator found

It plays each seed twice, once with moves at random steps, and compares every answer, the workspace, the kept changes and the receipt.

| after | seeds that a move changed |
| --- | --- |
| release 0.5's code, before policies, mailboxes and typed edits were among the steps | 28 of 2,000 |
| the one `save`, with the branch's count of looks and whether its debts had been told | 9 of 2,000. Those that were read differed only in a conflict's `change_digest`, which is a hint and is no longer compared |
| adding those steps | 539 of 20,000. A typed edit had become a rewrite of the file, which conflicts more widely, and the branch had taken the new worker's policy |
| carrying drafts, and the policy that was read | 43 of 20,000. Most were two diffs in turn in place of one, so only their net lines are compared |
| that | 17 of 30,000 |
| saving after each conflict on both sides, and reading no policy to load a draft | 0 of 40,000 |

The last row is a limit. A debt holds closures that make its read again, so any save makes those reads at once, as a snapshot's or a failed move's does. If the name changes again before the refresh, that can cost one more conflict. It loses nothing. Ending it needs debts that are plain data. `TestKnownASaveInARepairCanCostAConflict` shows it, and without the saves on both sides 16 of 30,000 seeds differ.

In the simulation, 300 seeds of one story had 1,519 moves between a caller's actions and closed 504 branches, and none failed. With the set-aside work taken out of each move, the second seed does.
A run that reads one file and commits makes 106 allocations on the toy cluster, before and after.

## What was left

- **One list of reports, with a cursor for each program.** A refresh's items are numbered for the agent, and a repair's are not, and the two interleave. So each cursor would need a filter too. It was not built.
- **One phase in place of six flags.** From reading, they are not states of one thing: an agent may have refreshed and then be repaired by a command, and a reply may go unread in any of them. It was not built.
- **The branch's own fields** must each be named in `save_fields_test.go`, which compares the numbers and sizes of those that a move carries. Their content is left to the generator. [One bug](bugs/move-counts-an-old-read-as-heard.md) lay between those and package `openbranch`, which the generator does not run.

A branch that moves back to a worker of 0.5 [loses no work](bugs/move-to-0.5-loses-what-it-cannot-carry.md), but its typed edits and counts are carried as that release carried them.
