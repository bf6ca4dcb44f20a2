# A run from a snapshot landed under the old policy

**Who found it.** A tester who recorded clients' requests under faults, a model that wrote none of the code.

**How it showed.** A run from a stale snapshot started just as `policy set` landed. It committed afterwards, and the new rule's check never ran.

**Cause.** The branch fixed its policy as it loaded the snapshot. It then moved to the head and forgave the policy's change, without taking the new one. [The fix for such snapshots](snapshot-cannot-land-after-a-policy-change.md) had just sent every such run down that path, where only sixth attempts and restarted open branches went before.

**Fix.** The branch takes the policy again when it moves past a change to it. That made the script pass. The other fix was later undone, so the script no longer reaches this path.

**Test.** `faults/operator/snapshot-run-lands-under-the-old-policy.sh`.
