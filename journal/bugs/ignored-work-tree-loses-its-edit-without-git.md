# An ignored work tree lost its edit once `.git` was gone

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** After a move that left `.git` behind, or `git worktree prune`, a run committed without the edit.

**Cause.** A work tree was known by a file in the repository, and without that passed for an ignored clone.

**Fix.** It is known by its own `.git` link, which is saved with it.

**Test.** `TestAnEditThatOnlyGitHoldsInANestedTreeIsKept`.
