# Runs that waited for a lost shard filled the worker

**Who found it.** The [journal](../shards-out-of-reach.md) admitted it, and a tester, a model that wrote none of the code, showed it.

**How it showed.** Two runs with `--max-attempts 1` waited for a lost shard in both sandboxes, and a run that needed no such shard did not start.

**Cause.** Only stopping an attempt freed its slot, and some attempts may not be stopped.

**Fix.** Such an attempt lends its slot once it has waited for a second and another run wants one. It keeps its sandbox, whose memory and open files still count.
When the shard is back, a worker can have more than three times `--slots` running until those end.

**Test.** `faults/admitted/lost-shard-fills-the-worker.sh` and `TestRunsThatStepAsideLendTheirPlaces`.
