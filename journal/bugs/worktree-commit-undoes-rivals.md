# A commit in another work tree undid rivals' commits

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** After a refresh, a commit in a `git worktree` took back every rival's commit, and merging it landed that.

**Cause.** The move rewrote the work tree's branch, and left its index and files.

**Fix.** Such a branch stays, so merging it is a true merge. Checking it out in `/workspace` is refused: see [the design](../git-undoes-no-rival.md).

**Test.** `faults/run git/worktree-commit-undoes-rivals`, and `TestGitKeepsBothSidesOverARefresh`.
