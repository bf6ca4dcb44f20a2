# A full follower stopped shards from moving

- **Found by.** A tester of sequencers and stores on failing disks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The new store waited at its position.
- **Cause.** Stores left a sequencer only when reads starved.
- **Fix.** They leave one that is behind the leader.
- **Test.** [faults/disks/full-follower-stops-shard-moves.sh](../../faults/storage/full-follower-stops-shard-moves.sh), which fails at 9887434.
