# A lost shard let a queued id start early

- **Who found it.** It was a lead from reading, which the model that fixed it then showed on real processes.
- **How it showed.** A gateway was paused while a campaign was stored, and the shard with the queue's root key was then lost. It started one of the campaign's ids ahead of its predecessor.
- **Cause.** Since [an earlier fix](lost-queue-shard-stops-every-run.md), a gateway that cannot read the queue goes by the announcements that it has had. It could not tell that it had missed one. A gateway that was stalled, drained or stopping was sent none.
- **Fix.** Every gateway with a lease is sent each announcement. If it does not confirm, a fence with its name is closed at the leader before the caller is answered. It does without a read only if that fence is open, and its lease unbroken, since its last read.
- **Test.** `faults/queue/lost-shard-lets-a-queued-id-start.sh`.

Each addition costs one more call to the leader, and takes 2 s while a gateway has its lease but cannot reach the stores. Asking the leader whether the root key has changed was rejected on paper: reading the queue needs every shard, so one addition during any shard's loss would stop all runs.
