# `git blame` died under `retain`

- **Who found it.** A tester of git in runs, a model that wrote none of the code.
- **How it showed.** Under `retain`, `git blame` and `git log FILE` die with "unable to read tree" in a live run once older versions are collected.
- **Cause.** Trees are read late, at versions below the run's fork.
- **Fix.** Under `retain` the repository pins its oldest version. If some are gone already, the next git command makes them one commit, which changes the later commits' ids. It costs one call to the leader for each run that uses git under `retain`, and keeps its commits' versions while it lives. A file's older commits, which `git log FILE` grafts under those, are not pinned.
- **What failed.** That fix alone failed 3 of 72 times on a busy machine, and once in CI, which refused a whole submission. The worker pins only once it has heard of `retain`, with its next heartbeat, and the leader could collect sooner. The leader now waits until every worker has heard, or for a lease. Pinning always would be simpler, but one old branch would then keep a later `retain` from freeing anything.
- **Test.** `TestNothingIsCollectedUnderARunWhoseWorkerHasNotHeardOfRetain`, [faults/git/blame-dies-under-retain.sh](../../faults/git/blame-dies-under-retain.sh), and [own-work-outlasts-retain.sh](../../faults/git/own-work-outlasts-retain.sh).
