# A full disk threw away finished work at its check

- **Found by.** A tester with a record of clients' requests, a model that wrote none of the code.
- **How it showed.** The agent finished, its check could get no folder, and the run ended `worker_lost` with nothing kept.
- **Cause.** Only a few endings kept a run's changes, and any other error of a check became `worker_lost`.
- **Fix.** Whatever ends a run once its checks are due keeps its changes, unless it was killed on request. A full disk is `scratch_limit`. The run does not start again elsewhere, since `apply` lands it with no second agent.
- **Test.** `TestFinishedWorkOutlivesTroubleInItsCheck`.
