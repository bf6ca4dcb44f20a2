# A narrowed prefix threw away a run's work

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A live run whose tenant lost a write prefix ended `forbidden` and kept nothing, though the manual says that it keeps its changes.

**Cause.** They were kept only when the leader refused the commit. A worker that had heard of the change could not seal the branch, and gave up.

**Fix.** If the prefixes have changed since the run's acceptance, the unsealed branch is kept.

**Test.** `faults/tenants/narrowed-prefix-throws-away-the-work.sh`.
