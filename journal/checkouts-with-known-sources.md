# Checkouts with known sources

**The problem.** Since [no prediction may lose work](no-prediction-loses-work.md), a command that may check out a commit had an index of every file.
With 50,000 files, `checkout`, `merge` and `rebase` took five to ten times as long as in 0.6, and with two million about a minute each.

**The limit.** Git itself needs time by the size of an index, and a cold worker must fetch and hash every file to make one. So no tuning of that way can reach 0.6's 50 ms. Only a small index can.

## When a sparse checkout makes no difference

In `unpack-trees.c` of git 2.39, a sparse checkout differs in two ways. Git writes nothing outside the cone, and `verify_absent` only warns. 0.6 guessed from any command's words where git would write. Now a command keeps its sparse checkout only if all of this is shown, and otherwise has every file as before.

| what is shown | how |
| --- | --- |
| the command is one whose source we have read | a pattern matches all of its words. An unknown option, an alias or a missing name matches none |
| each commit that it can use | git itself answers `rev-parse`, `merge-base --all` and `rev-list`. A warning, a second base, a graft or a replaced commit is doubt |
| it merges plainly | no setting gives it a strategy or options, and no hook runs before its last write |
| it has nothing to write outside the cone | every one of those commits has the tip's own id for each directory there |
| nothing is in the way | none has anything at an untracked or ignored name, and no directory of the cone is a file in a commit or the index. In a merge, no untracked name is like `f~HEAD` |
| a merge invents no path | the index is as `HEAD`, and no directory is removed on one side and changed on the other. In a rebase, a directory that both sides change has a file that every commit has |

A `pull` writes files itself only if its fetch moves `HEAD`, which its refspecs rule out. Its merge or rebase comes through the sandbox's git, and is judged by itself.

Two things can still part git from those answers: another program that moves the branch in the few milliseconds between, and a tree that the agent has replaced. The worker therefore looks at the index afterwards, and fails the command if a directory outside the cone has changed.

## What failed

- **Denying git the trees that were not foretold,** so that a miss would fail by itself, was dropped on paper. Git swaps a sparse directory's id without opening it, and an imported commit needs no help from the worker.
- **Untracked files are not all that `verify_absent` guards.** The first version let `switch` replace a staged new file with a folder. A tester, a model that wrote none of the code, found that before it landed. The generator had staged nothing before its commands, and now does.
- The generator first compared checksums, which its own mask for commit ids hid. It compares every line now.

`TestRandomCheckoutsAndMergesActAsInAClone` crosses two branches' edits, renames and changes of kind with untracked and staged files. Give it `-git-sequences N` after any change here, or to git. `TestGitReadsNoIndexOfEveryFileForCommitsThatItNames` counts the entries that git reads.
