# The real git on a lazy repository

**The problem.** A run's git was [an imitation](git-in-a-run.md). It refused 92 of 539 calls from recorded Claude Code runs, mostly `stash` and
options of `log`, and those of `jest -o`, `turbo --affected`, lint-staged and pre-commit. Its bugs came from parsing revisions itself. It is last in the parent of 1ee1b04.

## Options

**Growing the imitation** was not built. It would have needed a revision walker, `-S`, blame, stashes and branches, and still left no `.git` for a tool to find.

**Real git in place, with a sparse index and fsmonitor,** was tried on a local disk with git 2.39. In ms, at 20,000 and 200,000 files:

| command | directories outside the cone are absent | they are there, as in the mount |
| --- | --- | --- |
| `status -s` | 10, 11 | 44, 385 |
| `add -A` | 7, 9 | 48, 245 |
| `diff` | 7, 8 | 6, 8 |
| `diff-index` | 24, 147 | 20, 125 |
| `write-tree` | 21, 109 | 15, 118 |

That alone fails. Git expands the index when its search for untracked files meets a sparse directory, and the search would be a read of every listing.

**True hashes for all trees** were ruled out on paper. Every worker would follow 4,000 commits a second, for each tenant's view.

**What was built:**

- `.git` is scratch that the worker writes when a program first looks there. Its objects are made up as they are read, through the mount.
- Commits and blobs have true ids. A tree's id stands for a directory and the commit that last changed it. Git checks only the tree that it starts from, so that one gets a replace ref.
  A directory that is still as imported keeps its true id, which makes `git show` of an imported commit as cheap as in a clone.
- A true commit id needs all its ancestors, so only the last 512 to 1,023 versions get commits. `log FILE` and `blame` graft that file's 100 earlier ones beneath.
- The sandbox's `git` gets a fresh index from the worker for each command. Commands that look for untracked files run in a *shadow*: a temporary tree with only the changed files.
- An import stores git's own pack in hidden context keys. Files would have shown in every listing and search. No run may write those keys, since a forged pack could show a check other content.

## Results

Of the 552 recorded calls, with our own arguments, 550 exit 0. The others are `push`, and a `commit --xml` that git itself rejects. The four tools above work, as do GitPython and dulwich's `status`.

Medians of four new runs, in ms. The three clusters took turns on four cores of a machine with a load of over 150, so only the ratios mean anything.

| command | imitation, 20,000 files | now, 20,000 | now, 2M |
| --- | ---: | ---: | ---: |
| the first `status` | 90 | 107 | 204 |
| a later `status` | 58 | 54 | 78 |
| `diff` | 63 | 70 | 54 |
| `log -3` | 56 | 27 | 37 |
| `add -A` | 108 | 73 | 53 |
| `commit` | 147 | 78 | 88 |
| `stash` | refused | 447 | 486 |

The larger workspace has 100 directories in its root, and the smaller has one. Work follows the names in the directories that a run has changed, and their parents.
`stash` is slow because each git that it starts goes through the sandbox's again.

## What comparing with a clone found

`TestRandomGitCommandsActAsInAClone` gives the same 14 random steps to a run and a clone. At first 15 of 60 sequences differed. Use `-git-sequences N` after any change here, or to git.

| difference | cause | now |
| --- | --- | --- |
| `diff HEAD` showed unchanged files as deleted | git 2.39 with entries that only fsmonitor vouches for | they are also marked "assume unchanged" |
| `checkout` overwrote an untracked file | in a sparse checkout, git only warns | such a command gets a full index |
| `diff REV -- '*.go'` left files out | git matches no wildcard inside a sparse directory | the cone takes in all that differs |
| `add -N` dropped entries | an ignored file outside the cone expanded the index | its directory is in the cone |
| an empty `cherry-pick` made a commit | git hashed an unchanged tree anew | the index says which trees are as in `HEAD` |

Wrong guesses: that sparse directories need no care in a diff, and that a later import can always be a merge. One that fast-forwards showed each commit twice.

## What is left

- libgit2 checks every hash, and so does a fetch from the workspace. isomorphic-git finds no commit, probably because it does not follow alternates.
- These take time by the workspace's size: `describe --dirty`, `am`, `apply --index`, the full index of a program that opens `.git` itself, and a diff across an import that brought no history.
- A file over 8 MiB has a made-up id, so such a program shows it as modified.
