# git merge and git rebase failed in a run

**Who found it.** A tester of the fixes to git, a model that wrote none of the code.

**How it showed.** Once an agent had committed, any true merge died with "stash failed". That came with the fix for [stash-u-leaves-changes-behind](stash-u-leaves-changes-behind.md), and was in no release.
And, as in 0.4, a rebase's step after a squash, a reword or `--continue` said that local changes would be overwritten.

**Cause.** The index has no times, so git trusts only the files that fsmonitor vouches for. Every `git stash` was left to compare changed files itself, which `stash create` does not do.
The `git commit` that a rebase runs had fsmonitor off, and so wrote an index that vouched for nothing.

**Fix.** `stash create` gets an index that vouches, and a command that another git runs keeps fsmonitor on.
That alone failed where the index has no whole directory, since git forgets fsmonitor as it tries to make one. So such a command is not told that its index is sparse.

**Test.** `faults/run git/merge-and-rebase-fail`.
