# `git grep` disturbed a running git, and used the wrong index

**Who found it.** A tester of git's fixes, a model that wrote none of the code. No release had the bug.

**How it showed.** A `git commit` that was waiting for its editor failed with "cannot lock ref". Beside a loop of searches, 5 of 40 files that `/usr/bin/git add` was given stayed untracked.
In a hook of `commit -a`, or with `GIT_INDEX_FILE`, `ls-files` and `grep` left out files that had just been added.

**Cause.** To [leave out untracked files](git-lists-untracked-files.md), the search made the calls of a whole command. Those take back the full index and may move `HEAD`. It never sent the caller's index.

**Fix.** It has one call of its own, which changes nothing and takes that index.

**Test.** `faults/run git/grep-disturbs-a-running-git`, and `TestGitSearchesOnlyWhatItTracks`.
