# Git undid other runs' commits in ways that the worker was not told of

**Who found it.** The model that fixed [old-base-undoes-rivals](old-base-undoes-rivals.md), looking for other ways to its cause.

**How it showed.** After a refresh, a copy of git, an edited reference, `git diff $base | git apply -R` or `git archive $base | tar x` took a rival's commit back, and the run landed.

**Cause and fix.** See [judging what git writes](../judging-what-git-writes.md).

**Test.** `faults/run git/unseen-git-undoes-rivals`. Its case `asked` has what must still land.
