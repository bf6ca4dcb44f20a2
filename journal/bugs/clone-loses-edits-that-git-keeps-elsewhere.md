# A clone lost edits that git keeps elsewhere

**Who found it.** A tester of what the code assumes of git, a model that wrote none of the code.

**How it showed.** A run committed though its only edit was in a nested clone's index, in `git stash -u`, in a sparse checkout's deletion, or in a commit from its second work tree.

**Cause.** The comparison listed the places where an edit may be, and took the rest for none.

**Fix.** The index and a stash's parents count. Only git's own flag excuses a missing file, and every work tree's reflog is read.

**Test.** `TestAnEditThatOnlyGitHoldsInANestedTreeIsKept`.
