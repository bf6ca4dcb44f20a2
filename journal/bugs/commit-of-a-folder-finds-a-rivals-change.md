# A commit of a folder took in a rival's change

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** `git commit .` put a rival's line in the agent's commit, and it later landed twice.

**Cause.** Git's look at the file advanced the branch.

**Fix.** The branch never advances under git: see [the design](../no-prediction-loses-work.md).

**Test.** `TestGitOverwritesNoRivalInAFileThatItFindsByItself` shows the cause. The finder's script was run again by hand.
