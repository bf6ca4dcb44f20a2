# `git apply` died and left its lock

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** In an open branch, `git apply --3way` died of `SIGBUS`, and every later `git add` failed.

**Cause.** Git's look at the file advanced the branch, and the worker then refused it the older object.

**Fix.** The branch never advances under git: see [the design](../no-prediction-loses-work.md).

**Test.** `TestGitOverwritesNoRivalInAFileThatItFindsByItself` shows the cause. The finder's script was run again by hand.
