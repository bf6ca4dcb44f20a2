# Git undoes no rival

**The problem.** A run's repository moves when its branch takes in other runs' commits, often with nothing printed. In eleven ways, an ordinary git command then lost work.

**The rule.** Git writes a file only if the repository and the branch agree on its base. A HEAD, its index and its files move together or not at all.

| part | how |
| --- | --- |
| before git writes | The files that differ on the way to what it names are read, which keeps the snapshot from passing a change to one. If it has already, the repository moves and the command starts again |
| HEAD on an older commit | It gets a child, an *intake*, that has the newer files. So does a branch that has been checked out. The run's commits go on top |
| both sides changed a file | Commits and the index merge under its rule. HEAD's commits otherwise lose the change, which the refresh reports. Another branch merges by lines, or stays whole |
| what stays behind | Every commit and tree that the run had made is marked with its version, and later commits inherit that. Going to one is refused if that writes a file which has changed since. Merging and picking are not |
| another work tree | Its branch stays with its files, and a `reset` that would put those on a newer commit is refused |
| `HEAD~1` after a move that nobody asked for | If git has shown the history before the move and not after, `reset` and `revert` by such a name are refused once |

A version's number, an imported tag, a count back from the present and a step of `git bisect` ask for the past, and are allowed.

## Options that were not built

| option | why not |
| --- | --- |
| refuse git's `unlink` of a newer file in the mount | It leaves half a checkout in an attempt that must go on, and fails `git apply`, which has read the true file |
| make the intake a child of the new tip | Merging a branch that began on an old commit would then revert all that came after |
| give every old branch an intake | A branch that only marks a commit, or holds another project, would gain files |
| put conflict markers in a side branch | Merging it would land them |

## Cost

A checkout depends on the files that differ on its way, which for a range or a merge may be more than it writes. A move reads the start of each object that the run has made. Neither was timed.

## What went wrong on the way

Reading what differs between a stash and each of its parents read the whole workspace, since the third has only untracked files. `TestGitDependsOnlyOnWhatARunChanges` caught that.

Moving the index deleted an entry from a map and put it back while ranging over it, so a staged file was now and then merged twice. `TestGitKeepsBothSidesOverARefresh` caught that.

`git mv` writes no content, and was missed at first. It staged a newer file under its old id, which `git reset --hard` then wrote. It now reads the files that it names.

`TestRandomGitCommandsUndoNoRival` fails on 0.4 at its fourth seed. Use `-git-sequences N` after any change here.

## What is left

`/usr/bin/git` tells the worker no words, so it is not refused an old commit's id. Nor is a patch that the agent makes against one. [What those write is judged instead](judging-what-git-writes.md).
