# A reset to FETCH_HEAD undid rivals' commits

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** After the repository had moved unasked, `git reset --hard FETCH_HEAD` landed a revert.

**Cause.** `FETCH_HEAD` did not move, and the refusal went by how a word was spelled.

**Fix.** `FETCH_HEAD` moves. The refusal goes by the object that a word starts from: see [the design](../git-undoes-no-rival.md).

**Test.** `faults/run git/fetch-head-undoes-rivals`, and `TestRandomGitCommandsUndoNoRival`.
