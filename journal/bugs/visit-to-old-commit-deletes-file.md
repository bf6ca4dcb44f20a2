# A visit to an old commit deleted a file

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** `git checkout OLD; git checkout main` left a file deleted that a rival had just edited.

**Cause.** That of [revert-overwrites-rival](revert-overwrites-rival.md): git removed a newer file than it knew.

**Fix.** The same.

**Test.** `faults/run git/visit-to-old-commit-deletes-file`, and `TestRandomGitCommandsUndoNoRival`.
