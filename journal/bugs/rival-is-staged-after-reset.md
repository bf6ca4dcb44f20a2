# A rival's commit showed as staged

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** With HEAD on an older commit, a refresh showed a rival's commit as the agent's staged change, and `git reset --hard` undid it.

**Cause.** The index and the files took in the newer files, and HEAD did not.

**Fix.** HEAD gets a child that has them: see [the design](../git-undoes-no-rival.md).

**Test.** `faults/run git/rival-is-staged-after-reset`, and `TestGitKeepsBothSidesOverARefresh`.
