# Outputs and sources

## The problem

Release 0.5 listed five ways in which `make` kept a stale output. Each fix had been a guess at which file was the output, and the last one mended 26 stories and broke 8.

A model played 365,328 stories of an agent and a rival that edit and build, each with one move. Seven orders that do not know the outputs all left some committed output stale, git's among them.
The one order that knows them left none. So outputs are marked.

## The design

An entry has an `Age`, which most files lack. It says that only descendants of a build tool wrote the file, and where its content belongs if that is before its commit: at a version, or between two.
The mount reads a writer's ancestors from `/proc`, once a second for each process at most.

After a move a branch shows, from oldest to newest: its outputs, the rivals' files, the committed folders, its edits, and the rivals' sources that made a read stale.
Wherever an order cannot be kept, the output is made older. That is what turns a mistake into a rebuild.

| option | why not |
| --- | --- |
| git's order: stash, pull, pop | Built. It fails when both sides edit and rebuild |
| the marks in a stored time's low bits | Built. It passed the scripts, but a carried time had no version to be ordered by, and 5 of 150 seeds of the comparison with a local folder failed by nanoseconds |
| give every doubtful output a time before all commits | On paper. Every refresh would cost a full rebuild, and a source that a formatter wrote under `make` would hide its edit for good |
| a rewrite by `make` is an edit if the file had been read | Built, to tell formatters from compilers. The mount sends small files ahead of a read, so a `stat` counted, and an imported output never got its mark |
| always time the edits again | On paper. Editors that compare times would complain after each refresh. It is done only if an output arrives or will land |
| carry every renamed file's time through its commit | On paper. A source that moves into a folder which a wildcard covers would be missed, which git and 0.5 both get right |
| drop the old guess | Built. With a build script, which marks nothing, 6 orders that 0.5's tests ask for were lost. It stays, for when nothing is marked |

## What the stories found

`TestNoStaleOutputIsTakenForCurrent` has its own `make`, and judges every run of it. Agents and rivals edit, format, build, chmod, rename and remove, between refreshes, repairs, moves, snapshots, applies, checks and commits.
The first design stopped at the order after a move. These were missing, with the seed that showed each:

| seed | what was stale | what it took |
| --- | --- | --- |
| on paper | an output that lands after a refresh, and was not built again | it is stored between the version that it was built at and the next |
| on paper | an output beside an edit that the leader merges | the leader times that edit after the commit's outputs |
| 293 | an applied output of a folder that lost a file | folders follow an output that is put in place |
| 1,627 | an output that was renamed over another | it keeps its time |
| 3,409 | an output of an edit that was dropped for a rival's chmod | it goes before the content that came back |
| 313 | the same, for a write that is dropped with no move | that is timed as a move |
| 3,801 | an applied output, when a rival committed just afterwards | it is as old as its fork even if nothing has changed yet |
| 1,377 and 12,709 | a file that changed again between a repair and the first look at it | its mark as a changed source lasts |

With those it passes 40,000 seeds, of which 1,500 run with the tests. On a cluster with the real `make`, 0 of 300 simpler stories end stale, against 4 with 0.5.

## Applied outputs

At first an applied output was always as old as its fork. Every later run then built it again, since equal bytes do not land, and a check of `make -q` refused a right apply.
Now kept changes list the paths that their run read, if they have an output. An apply compares those at the fork and at its own version. If all are the same, it makes the same reads and lands the files in their order.

| option | why not |
| --- | --- |
| keep the keys of the reads, and ask the leader | Built. It passed the stories, and failed one run of its script: the leader forgets changes from before the oldest live fork, and calls such keys stale |
| land an output that was built again with equal bytes | On paper. A run that only builds would commit, and conflict with every other |
| make the applied edits as old as the outputs | On paper. A rival's output of the meantime would hide them |

## No time ahead of the clock

0.5 gave a rewrite of the same size a later second, up to a minute ahead, for Python's bytecode. Folders, `/tmp` and dates that programs set all had to follow that lead, and each was a fault.
It still [failed between runs](bugs/quick-rewrites-share-a-second.md). Now all commits are shown before the attempt's start, which also serves for times that 0.5 stored ahead.

Within an attempt the later second is kept by waiting. A branch remembers the paths and sizes that it has shown in the latest second, and a move that would repeat one sleeps until the next.

That costs a busy file of one size which agents repair through the mount. On three cores of a busy machine, with 0.5 and this in turn:

| | 0.5 | now |
| --- | --- | --- |
| 20 increments at once with `--repair` | 358, 304 and 254 ms | 1,656, 651 and 338 ms |
| increments that four such loops land in 6 s | 159 and 198 | 28 and 36 |
| starting a process that writes a file | 2.7, 1.9 and 1.8 ms | 2.3, 2.0 and 1.5 ms |

Runs that start again, and typed reads, never wait. The wait was so dear because the repair held the file meanwhile. Two rules now spare it:

- A run with a repair command, or whose agent expects a repair, shows every commit before the second in which it began. Plain runs do not, since a file's time would then differ from one run to the next.
- A repair command has a new sandbox. If no file stays in the branch either, nothing can hold a time, even that of the run's own write.

| increments that four loops land in 6 s, one run of each in turn | 0.5 | always waiting | now |
| --- | --- | --- | --- |
| plain | 262 | 29 | 240 |
| and read the file again | 198 | 29 | 200 |
| and make another file | 214 | 31 | 214 |

A refresh still waits, as does a second repair that keeps a file.

## What the marks cost

Medians and ranges of six runs of each in turn, on three cores of a busy machine. The ranges overlap, but building many small files may be a fifth slower. The likely cause, which was not profiled, is reading each writer's ancestors.

| | 0.5 | now |
| --- | --- | --- |
| 60 mounted runs that read a file and write one | 3.3 s (2.1 to 4.0) | 3.2 s (2.3 to 4.7) |
| `make` of 500 copies | 2.4 s (2.3 to 3.6) | 3.0 s (2.3 to 3.8) |
| the same, with nothing to do | 0.48 s (0.34 to 0.75) | 0.45 s (0.34 to 0.69) |

## Beside release 0.5

A store of 0.5 drops an age, and `verify` would find its rows different for good. So no commit has one until every node has registered as a later release. The hash chain leaves ages out, so that it is the same on both.

## What is left

- Folders as targets, and sources that only `make` rewrites, have [their own entry](folders-and-make.md).
- An output that was imported or built by hand has no mark until `make` writes it, and behaves as after `git pull`.
