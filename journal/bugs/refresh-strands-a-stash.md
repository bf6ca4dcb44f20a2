# After a refresh, a stash could not be popped, nor git am aborted

**Who found it.** A tester of the fixes to git, a model that wrote none of the code.

**How it showed.** `git stash pop` restored the tracked files, and was then refused the untracked ones. That was in no release.
`git am --abort` exited 0 and left its patches to land, as in 0.4.

**Cause.** A stash's tree of untracked files was taken for an old state of the workspace, which lacks other runs' files. And a move left behind the mark by which `am` knows that HEAD is its own.

**Fix.** That part of a stash is never behind, and the mark moves.

**Test.** `faults/run git/refresh-strands-a-stash`.
