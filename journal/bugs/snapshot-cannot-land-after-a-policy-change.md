# A stale snapshot could not land after a change of policy

**Who found it.** A tester of the core, a model that wrote none of the code, under load: 56 of 105 runs from snapshots.

**How it showed.** The run ended `conflict` and advised a refresh, though its agent had called one.

**Cause.** A refresh refuses a new policy, and the agent is run again. It then started from the same snapshot, with the same stale read of the policy.

**What failed.** Such a branch was made to move to the head as it starts, and to owe its stale reads, as a sixth attempt's does. The script passed, though 6 of 107 runs still conflicted while the policy kept changing.
But testers then found two wrong results on that path, if the policy changed while the snapshot loaded: [a skipped check](snapshot-run-lands-under-the-old-policy.md) and [a merge under the old rule](snapshot-edit-merges-under-the-withdrawn-rule.md). Those are worse, so it was undone.

**Fix.** Once [an edit could no longer merge under a withdrawn rule](snapshot-edit-merges-under-the-withdrawn-rule.md), that change was made again, for every stale snapshot that is older than the policy.
An agent whose refresh or repair failed while the policy changed is also given the snapshot once more. That was missing from the first try.

**Test.** `faults/snapshots/snapshot-cannot-land-after-a-policy-change.sh`, where nothing may land in `deaf`, and `TestAStaleSnapshotLandsThoughThePolicyChangesUnderItsAgent`.
