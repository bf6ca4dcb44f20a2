# `chaos` blamed a run that had started again

- **Found by.** A model that also wrote the fix, with `chaos --seed 8101`.
- **How it showed.** Two runs were said not to have started again, though their receipts name the first worker that they lost.
- **Cause.** Restarts were counted from attempts and aborts, which comes to none if the last attempt lost a conflict and the run then lost its second worker while it waited.
- **Fix.** A receipt's `lost_worker` counts too. Such a restart must now also be explained by a fault.
- **Test.** `TestOnlyALostWorkerMayLoseRuns`, whose new case fails without the fix.

This changes a checker, and nobody but its author has reviewed it.
