# A run queued after a restore never ran

**Who found it.** A tester of the queue, a model that wrote none of the code.

**How it showed.** After a restore, 'run --queue --id X' for a run that had failed before the backup exits 0, but the run is never stored, never starts and has no receipt.

**Cause.** The restored campaign of single runs still listed the id, so the line was dropped as a repeat, though no receipt existed.

**Fix.** Such a line starts a new campaign of single runs.

**Test.** `faults/queue/queued-after-restore-never-runs.sh`.
