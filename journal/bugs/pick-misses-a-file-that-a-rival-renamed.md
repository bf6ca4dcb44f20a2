# A pick missed a file that a rival had renamed

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** `git cherry-pick` followed the rename and exited 0, and the run landed without the fix.

**Cause.** The cone covered only the commit's own change.

**Fix.** The same as for [half of a branch](git-writes-half-of-a-branch.md).

**Test.** `TestGitWritesAllOfACommitThatItFindsByItself`. The finder's script was run again by hand.
