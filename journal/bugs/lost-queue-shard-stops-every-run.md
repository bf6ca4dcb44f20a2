# The loss of one shard stops every run

- **Who found it.** A tester of the fixes to reviews, reverts and unread replies, a model that wrote none of the code.
- **How it showed.** With the three stores of one shard down, a run that needed none of them never started. Release 0.4 lands it.
- **Cause.** Since [an earlier fix](paused-gateway-starts-a-queued-id.md), a gateway's runs wait for a read of the queue's root key once in 2 s, and that shard had the key.
- **Fix.** If the read times out, the leader answers, and the read times out again, the gateway goes by the queued ids that it has been told of. So each new run takes 4 s longer while that shard is lost. A gateway that has also missed an announcement could then start a queued id. By reading, one that starts during the loss still runs nothing.
- **Test.** `faults/operator/lost-queue-shard-stops-every-run.sh`.
