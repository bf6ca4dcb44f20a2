# One of two stores never drains

- **Who found it.** A tester of health, a model that wrote none of the code.
- **How it showed.** After `node add store`, `node remove` of one of two stores was accepted and never ended.
- **Cause.** The check supposed a swap, but a shard that is short of replicas only gains one.
- **Fix.** The check first lets the shard grow to three, as the planner does. The removal is refused, with the advice to add a store, as it already was once the new store had its shards.
- **Test.** `faults/health/store-of-two-never-drains.sh` and `TestADrainIsAllowedExactlyIfItEnds`.
