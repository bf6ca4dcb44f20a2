# The log grows behind a stuck replica

- **Who found it.** A tester of the core, a model that wrote none of the code.
- **How it showed.** With one store down and another's disk frozen, the log passed 1.2 GiB and no run was refused.
- **Cause.** The measure of lag left out stuck and silent replicas, since refusing runs does not help them. But it is the sequencers' disks that the refusal protects.
- **Fix.** Those exceptions are deleted. A replica that is down counts as behind by all that it lacks.
- **Test.** `faults/core/log-grows-behind-a-stuck-replica.sh` and `TestTheLogStopsGrowingBehindAMajorityThatIsStuckOrDown`.

Runs that do not need the shard are now refused too, from 512 MiB of log on. `TestNothingIsRefusedForAReplicaThatIsAloneDownOrRebuilding` asked for the bug, so its case of one stuck and one down moved to the new test.
Its two cases of stores that return now count refusals from the return.
