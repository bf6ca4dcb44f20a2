# `--auto-apply` ran its agent for ever if it edited a file whose rule has a check

- **Found by.** The [simulation](../simulating-more.md), in the first seed that had tools.
- **How it showed.** The run never got a receipt. Its agent started again as soon as it exited, each time with a new time limit.
- **Cause.** A branch that meets such a file when it was told that no check would run is made again, as one that runs checks. Dry runs were spared that, but not the first half of an auto-apply, which never runs one.
- **Fix.** No branch that will not be submitted is made again.
- **Test.** `TestAutoApplyUnderARuleWithACheck` in `e2e`, and the simulation.
