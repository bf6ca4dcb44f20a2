# A backup during the upgrade made a snapshot undo a commit

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A gateway of 0.4 backed up a new worker's snapshot. After the restore, a run from it landed a stale file over a rival's.

**Cause.** The new formats counted on their number being refused, but 0.4's gateways never read it.

**Fix.** Snapshots and kept changes in those formats begin with a zero byte, which 0.4 cannot parse. So the backup fails until its gateway is upgraded.

**Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.
