# A stale snapshot could not land after a change of policy

**Who found it.** A tester of the core, a model that wrote none of the code, under load: 56 of 105 runs from snapshots.

**How it showed.** The run ended `conflict` and advised a refresh, though its agent had called one.

**Cause.** A refresh refuses a new policy, and the agent is run again. It then started from the same snapshot, with the same stale read of the policy.

**Fix.** Such a branch moves to the head as it starts, and owes its stale reads, as a sixth attempt's does.

**Left.** With the policy changing all the time, 6 of 107 such runs still ended `conflict`, with their changes kept. That was not traced. A change that comes after the run has started is the likely cause.

**Test.** `faults/operator/snapshot-cannot-land-after-a-policy-change.sh`. Its case `deaf`, in which nothing may land, passed before.
