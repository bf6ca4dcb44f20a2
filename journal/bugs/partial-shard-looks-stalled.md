# A shard that waited for its second pass looked stalled

- **Who found it.** A model that tested the two passes, by reading. A copy of a million commits ended too soon to show it.
- **How it would show.** Once one shard's history took over 15 s to copy, the leader would call its store stalled, and then give up its joins or replace it.
- **Cause.** A partial shard reports no durable index, so only its steps show progress. It was credited with the copies' steps only from the start of the next round of second passes.
- **Fix.** The heartbeat asks the replica which shards are partial, and the flag that lagged is gone.
- **Test.** `TestAPartialShardIsCreditedWithTheCopiesThatItWaitsBehind` in [rebuild_test.go](../../internal/store/rebuild_test.go).
