# Work trees and clones inside the workspace

Coding agents make work trees by themselves, under the project's folder. An edit of one file in a project of 200 [landed 400 files](bugs/work-tree-lands-as-a-copy.md).

**The invariant.** No file that git copied from a repository into a new folder lands, and no run succeeds while the only copy of an edit is there.
The first half is in `findScratch`, which every commit, diff, search and snapshot uses. The second is package `nested`, which runs when the branch is sealed and when its changes are kept.

## The options, all judged on paper

| option | verdict |
| --- | --- |
| Make such a folder scratch, and no more | An agent that never merges reports success, and its fix is gone. That is worse than the copy |
| Abort whenever one is left | It fails every agent that merged and did not tidy up, and every clone that was only read |
| Merge the work tree for the agent | Nothing says that it was not an experiment, or which of two was meant |
| Run `git status` there at the exit | It needs a sandbox after the agent's has gone, and runs the agent's settings and hooks. A branch that moved would need it too |
| Compare in the worker | Chosen. It already parses objects, packs and indexes |

## What counts

- **A copy** has a `.git` file, a remote, or has fetched. A bare `git init`, as `rails new` runs it, has only the agent's own files. Those landed in 0.5, and still do.
  A clone in a folder that has committed files is no copy either: git goes into it, and making its new files scratch would land half an update.
- **An edit** is a difference from the trunk's or fetched commit that the tree's own commits rest on. The index cannot say that, since it forgets at each commit. The reflogs [tell which commits are its own](bugs/own-commit-passes-for-fetched.md). A push counts as a copy only if the remote is no local path.
- **The workspace has it** if its file has the change, or one of the commits that lead to its `HEAD` does. Ancestry alone fails after a refresh, which gives those commits new ids, and after a pick or a patch.
- **An ignored work tree** is judged too, since agents' own guides say to ignore that folder. An ignored clone is not: builds download and patch those.
- Whatever cannot be read counts as an edit, so a mistake costs an abort and never a loss.

The edits are kept as dropped writes. As ordinary changes, an `apply` would have landed the fix in the copy and reported success.
They were first kept under the tree's paths, and a repair then had to write the copy. A work tree's now have the workspace's own.

## Outside the workspace

Agents also run `git worktree add /tmp/x`, both to work and to experiment. The same judge reads such a tree through the sandbox's root, as the agent exits or submits.
It looks only if `.git/worktrees` exists or the sandbox's git has cloned the workspace, so other runs pay two lookups in memory. It then searches `/tmp` and `$HOME`, since git's list misses a tree that `mv` has moved.

| rule, judged on paper | verdict |
| --- | --- |
| any edit aborts, as inside | fails a run that tried a probe there and made its fix in the workspace |
| any edit to a file that the workspace leaves alone | the same, since a probe is seldom in the file that is fixed |
| only if no file lands | a run that committed its fix there and wrote a note in the workspace would succeed |
| **if no file lands, or the edits were committed and none of their files lands** | chosen. A commit shows that the edit was meant |

A tester then found [two aborts that saved nothing](bugs/tree-in-tmp-aborts-a-run.md), and had `/dev/shm` searched too.

**Left so on purpose.** The manual has always called these folders scratch, so the search is a net and no promise. An edit that was never committed there, in a run that changes some file in the workspace, is taken for an experiment and only named in the output.
A commit that was only a trial, such as a revert to compare with, does abort: nothing tells it from a fix, and the abort keeps the work.
`/cache` is shared and can be huge, and a copy that `cp` or `/usr/bin/git` made leaves no trace to start from, so every run would pay for a search. A snapshot has `/tmp` only if asked to.

## What failed

The first version read the trunk through the repository that git uses. Loading a directory there can record a read, and a sealed branch holds such a call until its verdict, so an open branch's commit hung. The generator's sixth seed found it. `gitrepo.Peek` loads directories apart.

## What it costs

Release 0.5 and a later build with this change took turns on three cores of a busy machine, three times each. The project had 2,000 files. The build has every other change of its day too, and the differences are within the noise.

| run | 0.5, ms | then, ms | worker's CPU in 0.5, ms | then, ms |
| --- | --- | --- | --- | --- |
| writes one file | 24 to 33 | 23 to 28 | 2.5 to 3.4 | 2.7 to 3.0 |
| writes one, and runs `git status` | 84 to 100 | 95 to 103 | 38 to 46 | 43 to 44 |
| makes 10,000 files | 1,323 to 1,586 | 1,251 to 1,352 | 1,350 to 1,550 | 1,310 to 1,370 |
