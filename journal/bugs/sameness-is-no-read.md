# Git said that a directory was unchanged, and that was no read

**Who found it.** A tester of the fixes to git, a model that wrote none of the code.

**How it showed.** A run was told that `api/` was as in `v1`, and committed after a rival had changed it.

**Cause.** In `git diff --diff-algorithm histogram v1`, the option's value was taken for the only path compared. And `ls-tree -d` was taken to show no ids.

**Fix.** A word after an option counts as a path only if that option is known to take no value. Otherwise everything is read. `ls-tree -d` reads as `ls-tree` does.

**Still open.** `git status` after a reset to an older commit, `diff-tree --stdin`, and a directory's id from `/usr/bin/git`. No fix was tried.

**Test.** `faults/run git/sameness-is-no-read`.
