# A restored try could not start (open)

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** After a restore, a queued run from a snapshot whose work had landed ended `cannot_start`, and not `already_done`.

**Cause.** A backup has neither such a snapshot nor its family's marker.

**Fix.** None. The backup could end such runs itself, but ahead of their predecessors, which would let their dependents start early. Backing up the markers needs a new part in the format.

**Test.** `faults/operator/restored-try-cannot-start.sh`, which is expected to fail.
