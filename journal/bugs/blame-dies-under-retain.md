# `git blame` died under `retain`

- **Who found it.** A tester of git in runs, a model that wrote none of the code.
- **How it showed.** Under `retain`, `git blame` and `git log FILE` die with "unable to read tree" in a live run once older versions are collected.
- **Cause.** Trees are read late, at versions below the run's fork.
- **Fix.** Under `retain` the repository pins its oldest version. If some are gone already, the next git command makes them one commit, which changes the later commits' ids. It costs one call to the leader for each run that uses git under `retain`, and keeps its commits' versions while it lives. A file's older commits, which `git log FILE` grafts under those, are not pinned.
- **Test.** [faults/git/blame-dies-under-retain.sh](../../faults/git/blame-dies-under-retain.sh), and [own-work-outlasts-retain.sh](../../faults/git/own-work-outlasts-retain.sh).
