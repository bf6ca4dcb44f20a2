# Shards moved to stores that no worker reached

- **Who found it.** A tester of the fixes to stores and gateways, a model that wrote none of the code.
- **How it showed.** New stores' firewall let in three gateways and neither of two workers. The shards moved, and 10 of 16 runs did not land.
- **Cause.** The [witnesses](shards-move-to-unreachable-stores.md) were counted together, so the gateways outvoted the workers.
- **Fix.** A move also waits while most of either role have not reached one of the shard's stores.
- **Test.** `faults/health/shards-move-beyond-the-workers.sh` and `TestGatewaysDoNotOutvoteTheWorkersOnAStore`.

Such a store stays `up`, with its shards joining. Calling it stalled would let a lone gateway's broken link get a sound store replaced.
