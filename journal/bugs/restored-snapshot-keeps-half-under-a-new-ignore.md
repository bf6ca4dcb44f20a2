# A restored snapshot kept half of its work

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A rival ignored a folder that a snapshot had added. After a restore, `apply` landed only the snapshot's other file.

**Cause.** A backup moves the snapshot to the new `.gitignore`, though no agent has heard of it.

**Fix.** When such a move passes a change to one, the files that would have landed are marked as tracked. That lasts [until a refresh or a repair](restored-snapshot-differs.md).

**Test.** `faults/rollout/restored-snapshot-keeps-half-under-a-new-ignore.sh`.
