# A stale snapshot could not land after a change of policy (open)

**Who found it.** A tester of the core, a model that wrote none of the code, under load: 56 of 105 runs from snapshots.

**How it showed.** The run ended `conflict` and advised a refresh, though its agent had called one.

**Cause.** A refresh refuses a new policy, and the agent is run again. It then started from the same snapshot, with the same stale read of the policy.

**What failed.** Such a branch was made to move to the head as it starts, and to owe its stale reads, as a sixth attempt's does. The script passed, though 6 of 107 runs still conflicted while the policy kept changing.
But testers then found two wrong results on that path, if the policy changed while the snapshot loaded: [a skipped check](snapshot-run-lands-under-the-old-policy.md) and [a merge under the old rule](snapshot-edit-merges-under-the-withdrawn-rule.md). Those are worse, so it was undone.

**Test.** `faults/operator/snapshot-cannot-land-after-a-policy-change.sh`. Its first two cases are expected to fail. In `deaf`, nothing may land.
