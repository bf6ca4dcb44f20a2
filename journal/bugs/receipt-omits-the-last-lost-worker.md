# A receipt left out the loss that killed its run

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** A run that was killed at its second loss had `lost_workers` 1.

**Cause.** A loss was counted only when it left an orphan.

**Fix.** The receipt counts the last one too.

**Test.** `faults/core/receipt-omits-the-last-lost-worker.sh` and `TestAReceiptCountsTheLossThatKilledItsRun`.

**Changed tests.** The audit and the simulation read `lost_workers` as the losses that a run outlived. They now subtract a loss that killed it at once, and judge the same number as before.
