# Shards move to stores that nobody reaches

- **Who found it.** A tester of health, a model that wrote none of the code.
- **How it showed.** Three new stores behind a firewall took the places of sound replicas, and commits waited for ever.
- **Cause.** A store pulls all that it needs, and its health was only its own progress.
- **Fix.** Workers and gateways name in their heartbeats the stores that they have not reached. No move ends until most have reached the shard's stores. A store that most cannot reach is stalled, and then replaced.
- **Test.** `faults/health/shards-move-to-unreachable-stores.sh` and `TestShardsStayOnStoresThatOthersReach`.

Nodes of 0.4 are no witnesses, so while all are of that release shards move as before.
