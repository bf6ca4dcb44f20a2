# Git said that a directory was unchanged, and that was no read

**Who found it.** A tester of the fixes to git, a model that wrote none of the code.

**How it showed.** A run was told that `api/` was as in `v1`, and committed after a rival had changed it.

**Cause.** In `git diff --diff-algorithm histogram v1`, the option's value was taken for the only path compared. And `ls-tree -d` was taken to show no ids.

**Fix.** A word after an option counts as a path only if that option is known to take no value. Otherwise everything is read. `ls-tree -d` reads as `ls-tree` does.

Three more ways name no sides. These now read all that they reach:

- `status`, `diff` and `commit`, when the worker finds `HEAD` in the past and the files not, or the reverse. A plain visit to an old commit still reads only what it writes.
- Copying an older commit's files into the index or the tree, `diff-tree --stdin`, and a comparison with an index of the agent's own.
- Other programs, once they have opened both a present root and a past one.

A commit of the run's own on top of an old one passed for the present, and no longer does. Such runs conflict more often, which was not measured.

**What is left.** [A single directory's id](tree-id-is-no-read.md) from `/usr/bin/git`.

**Test.** `faults/run git/sameness-is-no-read`, and `TestWhatGitShowsWithoutNamingItIsARead`.
