# A merge of the upstream undid a rival

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** A bare `git merge` or `git rebase` overwrote a line that a rival had just landed.

**Cause.** No word named the commit, and git's own unlink advanced the branch.

**Fix.** The branch never advances under git: see [the design](../no-prediction-loses-work.md).

**Test.** `TestGitOverwritesNoRivalInAFileThatItFindsByItself` shows the cause. The finder's script was run again by hand.
