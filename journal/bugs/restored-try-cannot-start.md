# A restored try could not start

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** After a restore, a queued run from a snapshot whose work had landed ended `cannot_start`, and not `already_done`.

**Cause.** A backup has neither such a snapshot nor its family's marker.

**Fix.** A backup marks such runs in their stored batch. The restored queue gives each its `already_done` receipt when its turn comes, so predecessors still go first. A run that is not queued is still told that there is no such snapshot.

**Test.** `faults/operator/restored-try-cannot-start.sh`.
