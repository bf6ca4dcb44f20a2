# Git wrote half of a branch

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** `git switch feature`, or a bare `git merge` or `git rebase`, exited 0, and only the files in folders that the run had touched landed.

**Cause.** Git found the commit by itself, so its folders stayed outside the sparse cone, where git changes only the index.

**Fix.** Such a command has no sparse checkout: see [the design](../no-prediction-loses-work.md).

**What failed on the way.** Writing the missing files afterwards. Git had by then overwritten untracked files, and run `rebase -x` on half of a tree.

**Test.** `TestGitWritesAllOfACommitThatItFindsByItself`.
