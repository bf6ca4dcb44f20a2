# A checked run from a snapshot kept nothing

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** The agent had finished, and its required check lost a conflict. One of the snapshot's reads changed before the next try. The run ended `conflict`, and its work was gone.

**Cause.** The work was set aside when the agent's own session lost, and not when a check's did. A rule's check that fails on merged files had the same gap.

**Fix.** It is set aside before any check runs. That costs a copy, and only for open branches and runs from snapshots.

**Test.** `faults/runs/checked-snapshot-run-keeps-nothing.sh`.
