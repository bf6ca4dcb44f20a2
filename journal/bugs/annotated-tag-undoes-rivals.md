# A reset to an annotated tag undid rivals' commits

**Who found it.** A tester of the gaps that the journal admits, a model that wrote none of the code.

**How it showed.** After a silent refresh, `git reset --hard` to the agent's own annotated tag landed a revert of a rival's commit.

**Cause.** A move skipped every ref that did not name a commit, and only a commit's spelled id was refused.

**Fix.** A move writes a new tag object for the moved commit. Whatever stays behind is judged by what it peels to: see [the design](../git-undoes-no-rival.md).

**Test.** `faults/run git/annotated-tag-undoes-rivals`, and `TestRandomGitCommandsUndoNoRival`.
