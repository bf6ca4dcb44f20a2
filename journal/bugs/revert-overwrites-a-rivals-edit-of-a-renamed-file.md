# A revert overwrote a rival's edit of a renamed file

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** `git revert` wrote the file from what the repository had when the run began, and the run committed.

**Cause.** Nothing had foretold that path. Git's own unlink advanced the branch, so the read was of the rival's version.

**Fix.** The branch never advances under git: see [the design](../no-prediction-loses-work.md).

**Test.** `TestGitOverwritesNoRivalInAFileThatItFindsByItself`.
