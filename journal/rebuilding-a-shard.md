# A rebuild merges rows in, and deletes nothing

**The problem.** A replica whose next entry has been trimmed from the log must copy a peer, while commits flow.

**Options.** These were weighed on paper, and only the last was built.

| | for | against |
| --- | --- | --- |
| ship Pebble's files | fastest | they mix all shards, and point into the peer's segments |
| delete the shard and stream a snapshot | simple to reason about | destroys what may be the last copy; the peer must hold a snapshot for each copier; a short absence costs all the bodies again |
| merge the peer's rows into ours | no state on the peer; safe to abandon; fetches only missing bodies; old versions stay readable | reads all the peer's rows even after a short absence; a deleted name must keep one row for ever |

Merging is right because rows never change: whatever the peer sends past its starting position is what the log would
write anyway. `TestAnyScheduleGivesTheSameRows` mixes rebuilds with power loss and collection on both sides.

**What failed.** The first version fetched missing bodies one shard after another, and called a store ready once it had
passed the first commit index that it heard. Under `chaos --seed 2 --agents inline --scale 0.1 --pace 0.1 --only
empty-disk:store --faults 2`, an emptied store was still 30,000 versions behind after 90 seconds, and said that it was
ready (load average 150). With six shards fetched at once, 4 MiB of log per request and a target that moves with the log,
the two faults settled in 16 and 30 seconds (load average 90). We had guessed that the disk would be the limit; the
catching-up store used about half a core, and was waiting on round trips.

**Still open.** The sequencers keep the log for a laggard for a minute, and 512 MiB more. A shard whose rows take longer
than that to copy under load is copied again, and might never catch up.
