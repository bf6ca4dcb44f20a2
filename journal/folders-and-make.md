# Folders, rewritten sources and checks made ahead

Three ways were left in which `make` took a stale output for current. See [outputs and sources](outputs-and-sources.md) for the rules before them.

## A folder as a target

A committed folder was shown as newer than every commit. That is right for `out: src` and wrong for `site: page`, and no one constant serves both.

| option | why not |
| --- | --- |
| show every folder as old | On paper. A removed source would never rebuild `out: src` |
| store a time in each folder's row | On paper. Every creation and removal would write to a second shard, and end the cached lookups of that folder |
| date every folder for every run | On paper. One more round trip for each folder, on the main path, for programs that gain nothing |
| guess that a folder of outputs is a target | On paper. It hides a removal from a generated folder that is only a prerequisite |
| **date folders from their listings, once a build tool runs** | chosen |

The stores keep each removed name with its version for good, and release 0.5 can already list those. So a folder's last change needs no new row, and old data has it.

The branch learns that a tool runs when one looks at a file with a makefile's name. The kernel may not cache those files' attributes. Go, git, Python, npm and cargo see the same times as before, unless `make` or `ninja` has run in their branch.

An output says that its folder was then touched under the tool, in a new field of its age. That folder is as old as the output. If anything else has changed it since, no place is safe, so it is shown as from 1990 and built again.

**What it costs under a build tool.** One listing for each folder that is used, and again when the branch's version moves, which is four times a second at most.
A removal has a version and no time. A folder whose last change is one is therefore shown just before the attempt, and later commits follow it. Go's test cache misses on their files.

**What the stories found.** `TestNoStaleOutputIsTakenForCurrent` got six more makefiles. The first design failed 24 of 1,200 stories.

| what was stale | what it took |
| --- | --- |
| a target of which a refresh or an apply kept only a part | it is built again |
| `out: src`, when one run added a file, built, and removed it | no commit shows that name, so the output lands as old. The old rule hid this |
| a target, in a check that removed an emptied subfolder | changes that are made again leave a target's time alone |
| a target that was touched in the millisecond before a repair | the touch is timed as a write |
| a folder whose time lay within an arrival, after a snapshot | every folder's saved time is loaded |
| a source whose chmod was dropped in place, and which a rival then edited | it gets a new time. This fault was older, and needed no folder |

The last two came once each in 60,000 stories.

## A source that only `make` rewrites

The two sides' looks and writes are the same whether the agent's file is a version number or a stale output, so the move cannot tell. The write can: `make` looks at each target after its rule has run, and never at what `make bump` rewrote.
So a file that replaces an unmarked one is marked only if a `make` that ran its writer looks at it, both before and afterwards. Its attributes are not cached meanwhile. `ninja` need not look again, so all that it writes is marked as before.

| option | why not |
| --- | --- |
| any `make` that looks at it | Built. `make bump; make` marks it, and 13 of 400 stories failed |
| a file that a person made is never marked | On paper. Most real outputs were imported |
| put every source last after such a refresh | On paper. A full rebuild, which misses a commit with no build |
| require only the look afterwards | Built first. One `make bump all` looks at the file as a prerequisite, which marked it for good |
| show the rival's output older than what the agent wrote before its own | On paper. It does not reach an agent that commits without building again |
| ask the same of a file that is marked already | On paper. A look that the kernel hides would unmark a true output, unless no output's attributes were ever cached. A rule's second output would lose its mark too |

The look before was at first rejected, since the kernel's cache hides it. Now each new `make` has the kernel drop the attributes that it was given since the last, so each drop is paid for by one earlier request.
A program that looks first, as in `$(shell ls -l)`, still hides it. An imported output then stays unmarked, and behaves as after `git pull`.

**Left:** a version file that a `make` created is an output from the start. See [the bug](bugs/source-that-make-rewrites-stays-old.md).

## Beside git

A tester played 43 stories with the real `make` and `ninja`: here, in a clone that pulls each commit, and in a fresh clone. They crossed four kinds of folder target with later edits, edits in the build's own commit, `apply` and `revert`.

| the rule | stale here | in git |
| --- | --- | --- |
| touches its folder | never | a pull is stale in 4 of those 9 stories, and a clone in 7 |
| never touches it | after a stale build was applied, or a build reverted. If it also removes names, after an edit in the build's own commit | both are stale in each of those |
| touches a folder that holds only subfolders | after an edit in the commit that made it | both are stale |

Those are not counted as wrong results, since git gives the same. Two were stale only here, or at least not after a pull.

- **A restore** left out which folders are targets, and all removed names. A backup now says both of each output, which costs an export one more listing for each folder that has one. Taking every restored folder for changed would have needed no listing, but leaves a target that is never touched stale.
- **Rules under another name** did not show that a tool had started. Now its look at any folder does, for one read of `/proc` with each folder that a program looks up. So do the names that the tools ask for by themselves, `RCS` and `.ninja_log`. [One case is left](bugs/folder-target-is-never-rebuilt.md).

## Checks that are made ahead

A record had bytes and modes, and the branch ahead only imitated the order of times. It was wrong for a change of mode, which a cargo carries as a new file, and for commits that bring the same bytes back.
Imitating more cases would leave others. So the record now has a digest of the order of all that the step saw, and holds only where that is the same. Folders count if they were dated. A kept set-up step has the same record.

The imitation now decides only how often a result is of use. At first each cargo's files were all taken for new sources, and a change ahead that rebuilt an output then cost the next run a second check.
So a file that replaces an output is taken for one, and one with the same bytes keeps its time. A new output still costs that check, if `make` used its folder.

Writes that were made again from a record also lost their marks, and a chmod made its file new. They now keep both.

## The speed of `make`

[An earlier trial](outputs-and-sources.md#what-the-marks-cost) had `make` of 500 copies a fifth slower than 0.5, within its noise. That did not repeat. These are medians and ranges of twelve runs of each, four at a time in turn, on three cores of an overloaded machine.

| | 0.5 | before this entry | now |
| --- | --- | --- | --- |
| seconds | 1.53 (1.31 to 1.98) | 1.58 (1.22 to 1.72) | 1.52 (1.21 to 2.17) |

A build tool's id is now remembered for a second, which saves one read of `/proc` for each writer. This trial cannot show so small a gain.

## The two cases that stay

**A source that `make` created.** No order of times serves every makefile. In `faults/times/same-calls-need-opposite-orders.sh` an agent's phony rule reads `y` and writes `x`, and a rival's writes `y`.
One makefile has `x: y`, and the other `y: x`. Until the refresh the mount sees the same calls, and the marks are the same. The first then needs `y` newer, and the second `x`. With equal times both are stale.
Today the first is right and the second stale. Git's stash, pull and pop would put `x` last, and so give the reverse.

| option, on paper | the wrong result that it would bring |
| --- | --- |
| unmark a file that its `make` never looked at | the first makefile, and a rule's second output whose source a rival edits |
| show the rival's outputs as older than every source | the first makefile |
| put every unmarked file last | an imported output of the agent's version file looks current. It also leaves the second makefile stale |
| show whichever `make` asks about first as older | `all: x y` asks about the source first. It also cannot land |

Only the rules themselves tell the two apart.

**A folder that the kernel answers for.** In the case `unseen`, no request of `make` reaches the mount, so no rule that waits for one can help. One time cannot serve both `site: page` and `out: src`, so every run would have to pay.
Caching no undated folder's attributes was built, and passes the case. But the kernel checks permissions itself, so it then asks at each step of every path.
These are seconds for 1,774 files, three runs of each in turn, on three cores of a machine with a load of over 100.

| | as it is | folders not cached |
| --- | --- | --- |
| find and read every file | 0.22, 0.25, 0.19 | 0.39, 0.47, 0.46 |
| `stat` them five times more | 0.08, 0.07, 0.06 | 1.24, 1.41, 1.12 |
| make 1,000 files, three folders down | 0.18, 0.21, 0.16 | 0.39, 0.41, 0.29 |

| other option, on paper | why not |
| --- | --- |
| date every folder for every run | a run would list each folder on its paths, with every name that it has ever had |
| hold each `execve` for the worker | a signal makes a held call fail with `EINTR`, which no shell expects |
| have `MAKEFILES` or `MAKEFLAGS` send `make` to the mount | rules can see both, and a catch-all rule would run for the missing makefile |
| check permissions in the mount, so that only `stat` asks | the most promising. It would move every check of a mode out of the kernel |
