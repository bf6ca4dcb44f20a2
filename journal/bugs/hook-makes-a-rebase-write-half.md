# A hook made a rebase write half of the files

**Who found it.** The fixer of [half of a branch](git-writes-half-of-a-branch.md), a model, while it was making that fix cheaper.

**How it showed.** After a `pre-rebase` hook had run `git add` or `git checkout -- FILE`, the rebase left files unwritten.

**Cause.** The hook's git stored a sparse index, which the rebase then read.

**Fix.** While a git without a sparse checkout waits, its children leave a whole index.

**Test.** `TestGitWritesAllOfACommitThatItFindsByItself`.
