# One lost piece stops its shard's copy

- **Who found it.** A tester of the stores, a model that wrote none of the code, by reading.
- **How it showed.** A file was damaged on the only store, and a second store was added. It never finished that file's shard.
- **Cause.** A copy and the log's follower both go no further than a piece that no peer gives.
- **Fix.** None yet: it is open. A copy that went on without the piece would take the place of a replica that is only down. That one may have the piece, and would delete it on its return. A safe fix must keep that replica listed until the piece is found or given up, and was not built.
- **Test.** `faults/store/lost-piece-stops-a-copy.sh`, which is expected to fail.
