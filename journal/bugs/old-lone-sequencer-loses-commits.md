# A lone sequencer on an old disk acknowledged commits that were never applied

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** After its disk was put back from a copy, or it was founded again beside old stores, new commits were acknowledged and then read as the old ones. `verify` passed.
- **Cause.** The log began again at a version that the stores had already applied, so they took the new commits for ones that they had. With three sequencers the other voters prevent that.
- **Fix.** A store's heartbeat has its applied version. While one is beyond the head, the leader refuses runs and commits and moves no shard. A lone sequencer waits to hear from a store before its first commit. The operator can still take a backup.
- **Test.** [faults/disks/old-lone-sequencer-loses-commits.sh](../../faults/storage/old-lone-sequencer-loses-commits.sh), in both of its cases.

It cannot see a lost commit that no running store has applied.
