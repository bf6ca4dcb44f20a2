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
| it adds no entry | each file that it may take is in the index already, and of the same kind. `verify_absent` is then never asked |
| a merge starts from `HEAD` | the index is as `HEAD`. In a rebase, every commit on both sides has the same names |

A `pull` writes files itself only if its fetch moves `HEAD`, which its refspecs rule out. Its merge or rebase comes through the sandbox's git, and is judged by itself.

Two things can still part git from those answers: another program that moves the branch in the few milliseconds between, and a tree that the agent has replaced. The worker therefore looks at the index afterwards, and fails the command if a directory outside the cone has changed.

## What failed

- **Denying git the trees that were not foretold,** so that a miss would fail by itself, was dropped on paper. Git swaps a sparse directory's id without opening it, and an imported commit needs no help from the worker.
- **Untracked files are not all that `verify_absent` guards.** The first version let `switch` replace a staged new file with a folder. A tester, a model that wrote none of the code, found that before it landed. The generator had staged nothing before its commands, and now does.
- **Proving beforehand that nothing is in the way of a new file is not enough.** The version that landed first (the commit "Give git every file where a folder may replace a staged file") allowed new files, after looking at untracked names, changes of kind and renamed directories. The same tester had a merge driver make a file at such a path while git ran, and git overwrote it. Any writer can. So a command that adds a file has every file again, which also made those three rules needless.
- `fetch` stayed slow after all that. Git starts the helper of `origin` as `git remote-branchyard`, an unknown command, which got every file: 760 ms at 300,000 files, and 50 now.
- The generator first compared checksums, which its own mask for commit ids hid. It compares every line now.

## Gains

In ms, inside a run, on three cores of a machine with a load near 80. The three programs took turns, three times each, and each cell is the median and the worst. No commit adds a file. They were timed before new files were ruled out, and these commands still keep their sparse checkout.

| | 0.6, 50,000 files | before | now | now, 2,000,000 files |
| --- | --- | --- | --- | --- |
| `checkout main` | 58, 76 | 458, 823 | 52, 60 | 56, 80 |
| `merge`, forward | 44, 61 | 259, 349 | 54, 65 | 58, 64 |
| `merge` | 107, 142 | 739, 794 | 127, 144 | 130, 133 |
| `cherry-pick` | 74, 119 | 472, 575 | 83, 110 | 94, 104 |
| `stash pop` | 136, 176 | 630, 674 | 118, 158 | 130, 154 |
| `rebase` | 189, 206 | 975, 1,138 | 194, 198 | 179, 206 |

The way with every file got two changes. Each figure is one sample in ms, with 300,000 files.

| | a cold worker's first | a warm one's first | a run's third | the worker's CPU for three, cold and warm | its peak, MB |
| --- | --- | --- | --- | --- | --- |
| before | 5,204 | 1,770 | 1,437 | 11,720, 6,320 | 1,217 |
| the index is built and compared in one ordered pass, with no map of it | 4,188 | 1,154 | 854 | 9,450, 3,550 | 1,034 |
| and ids are cached by directory, in 40 bytes a file for 250 | 2,598 | 1,215 | 842 | 6,360, 3,440 | 949 |

## What still stands in the way

A command that adds a file, which is common. With two million files it takes 28 s on a cold worker, 13 s as a run's first on a warm one, and 7 s later, and the worker peaks at 3.7 GB.
A run's second took 20 s. The profile has git's lookups of objects through the mount there, which were not traced further.
To keep the sparse checkout, the worker would have to refuse git's removal of a file that another program has made meanwhile. That needs the mount to say who made each, and was not built.

`TestRandomCheckoutsAndMergesActAsInAClone` crosses two branches' edits, renames and changes of kind with untracked and staged files. Give it `-git-sequences N` after any change here, or to git. `TestGitReadsNoIndexOfEveryFileForCommitsThatItNames` counts the entries that git reads.
