# A restored campaign could not be resumed

**Who found it.** A tester of the queue, a model that wrote none of the code.

**How it showed.** A campaign that was paused before a backup cannot be resumed or cancelled after the restore ('another call about the campaign came in between'), so its runs never start.

**Cause.** The backup copied a fence with a position in the old cluster's log.

**Fix.** A campaign's fence is now kept by the leader, and not in its header: see [fences at the leader](../fencing-campaigns.md).

**Test.** `faults/queue/restored-campaign-cannot-be-resumed.sh`.
