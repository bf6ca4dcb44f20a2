# A check that passed its cache was called a lost worker

- **Found by.** A tester of the guards, a model that wrote none of the code.
- **How it showed.** On a nearly full disk, a check that passed `--cache` ended its run `worker_lost`, and the changes were not kept.
- **Cause.** The sandbox returned that limit as an error, which the run took for a broken worker.
- **Fix.** It is reported as the limit on scratch space is, for agents too, and the changes are kept.
- **Test.** The finder's script, and `TestFinishedWorkOutlivesTroubleInItsCheck` for the kept changes.
