# A pull from a URL lost a commit

**Who found it.** A tester of what the code assumes of git, a model that wrote none of the code.

**How it showed.** After `git pull --rebase URL`, a commit in a nested clone passed for a fetched one, and the run committed without it.

**Cause.** The pattern for actions that make a commit allowed no colon.

**Fix.** Every action counts as making a commit, unless it is known only to move `HEAD`.

**Test.** `TestAnEditThatOnlyGitHoldsInANestedTreeIsKept`.
