# A work tree under `.git` lost its edit

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** A run whose only edit was in `.git/wt` committed without it.

**Cause.** The search for work trees passed over `.git`.

**Fix.** It no longer does.

**Test.** `TestAnEditThatOnlyGitHoldsInANestedTreeIsKept`.
