# `git ls-files` and `git grep` showed untracked files

**Who found it.** A tester of git, a model that wrote none of the code.

**How it showed.** `git ls-files FILE` printed a file that had only just been generated, so a check could take it for committed. It left out a tracked file that was deleted.

**Cause.** The search that answers both commands took every file that would land for tracked.

**Fix.** It asks the worker which files the index lacks, and leaves those out. If the index has a conflict or a deleted file, the real `ls-files` answers.
That costs [one call](grep-disturbs-a-running-git.md) to the worker, which was not timed.

**Test.** `TestGitSearchesOnlyWhatItTracks`.
