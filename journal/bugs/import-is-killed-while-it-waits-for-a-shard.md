# An import was killed while it waited for a shard

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** With two of a shard's replicas down, or a slow link, an import ended `worker_lost` after two minutes. An agent's run waits.

**Cause.** Staging had a time limit of its own, and so did each read from the stores.

**Fix.** An accepted import has neither. It stops when its run has ended, its client has gone, or its gateway is cut off from stores that another reaches. Sending it again after each timeout was the first idea, but a slow link would then never finish.

**Test.** `faults/store/import-is-killed-while-it-waits-for-a-shard.sh`.
