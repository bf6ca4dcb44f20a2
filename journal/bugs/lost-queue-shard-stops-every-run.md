# The loss of one shard stops every run

- **Who found it.** A tester of the fixes to reviews, reverts and unread replies, a model that wrote none of the code.
- **How it showed.** With the three stores of one shard down, a run that needed none of them never started. Release 0.4 lands it.
- **Cause.** Since [an earlier fix](paused-gateway-starts-a-queued-id.md), a gateway's runs wait for a read of the queue's root key once in 2 s, and that shard had the key.
- **Fix.** If the read times out, and the leader shows that it has [missed no announcement](lost-shard-lets-a-queued-id-start.md), the gateway goes by the queued ids that it has been told of. So each new run takes 2 s longer while that shard is lost.
- **Still open.** A gateway that starts during the loss runs nothing (`CASE=restart`). Any id may be queued, and only that shard says which. Copying another gateway's directory would help where there is one, and was not built.
- **Test.** `faults/operator/lost-queue-shard-stops-every-run.sh`.
