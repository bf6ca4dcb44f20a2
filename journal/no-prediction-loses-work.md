# No prediction of git loses work

**The problem.** The worker read a command's words to foretell which files git would write. Three rounds of testers found commands that it misjudged, and each miss lost work in silence.

**The rule.** A wrong prediction may cost a conflict, a retry or a clear refusal, and never a loss.

| part | how |
| --- | --- |
| the index and the files cannot part | A command that may fill the index from a commit has no sparse checkout, unless its pathspecs bound it, or its exact words can name no commit but `HEAD`. Its hooks' commands leave a whole index too. Afterwards the sparse form is stored |
| what git overwrites is an ordinary read | Git's own calls never advance the snapshot. If that has passed a change to the file already, a plain run conflicts. An open branch refuses the write, and the command fails with the reason |
| a move takes nothing out untold | The agent's commits merge by lines. If they cannot, the next command that would bring the change back fails once |
| a nested tree holds work unless shown not to | Unknown actions in a reflog count as commits, and only git's own flag excuses a missing file |

Reading the files that a command will probably write stays, since it spares retries.

## What failed

Writing the missing files after git had run passed every known case. But the damage is done inside git: a bare `git merge` overwrote an untracked file, git 2.39 died if a folder outside the cone was removed, and `rebase -x` ran on half of a tree.

## Cost

A command without a sparse checkout takes time by the size of the tree. On a busy machine, `git checkout` went from about 100 to 190 ms with 10,000 files, and from 241 to 1,063 ms with 100,000. A worker's first took 4.6 s there, against 0.6.

Storing the sparse form afterwards, and keeping it for commands that cannot leave `HEAD`, won part of that back. Each figure is one sample in ms, on a busy machine, with small files and a warm worker. The last column is a cold worker's first run, and that worker peaked at 5 GB.

| | 100,000 files, before | after | 2,000,000 files, after |
| --- | --- | --- | --- |
| `status`, after a checkout | 305 | 63 | 283 |
| `commit`, after a checkout | 292 | 88 | 186 |
| `checkout -b` | 1,395 | 191 | 942 |
| `stash` | 3,144 | 325 | 1,125 |
| `reset --hard` | 1,161 | 71 | 350 |
| `checkout main` | 717 | 832 | 56,627 |
| `merge` | 1,838 | 1,573 | 59,442 |

`TestRandomGitStoriesLandAsInAClone` crosses these commands with rivals, refreshes, moves and restores. Give it `-git-sequences N` after any change here.
