# A woken scheduler panicked

**Who found it.** A tester of the queue, a model that wrote none of the code.

**How it showed.** A gateway that was paused while a campaign was removed and started again under its name panics (index out of range) as it wakes, and stays down.

**Cause.** It read a newer campaign's batches by the old one's index.

**Fix.** A scheduler reads its tenant's token with each batch, and stops if another has written.

**Test.** `faults/queue/woken-scheduler-panics.sh`.
