# A merge of the upstream undid a rival

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** A bare `git merge` or `git rebase` overwrote a line that a rival had just landed.

**Cause.** No word named the commit, and git's own unlink advanced the branch.

**Fix.** The branch never advances under git: see [the design](../no-prediction-loses-work.md).

**Test.** `TestGitOverwritesNoRivalInAFileThatItFindsByItself` shows the cause. The finder's script was run again by hand.

## So did switching to an older branch

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** `git switch feature`, to a fetched branch that lacked a rival's commit, landed that branch's files.

**Cause.** What lands is the files, and nothing looked at `HEAD`.

**Fix.** A run that ends on such a `HEAD` ends `git_undo`, unless it asked for the past: see [the design](../where-the-bytes-came-from.md).

**What failed on the way.** Dry runs that only look at an old commit ended `git_undo` too. They now succeed, and their `apply` ends so.

**Test.** `TestAHeadThatLacksTheTrunksCommitsUndoesThemOnlyIfAsked`.
