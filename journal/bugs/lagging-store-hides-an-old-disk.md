# A lagging store hid a sequencer's old disk

- **Who found it.** A tester of features in combination, a model that wrote none of the code.
- **How it showed.** A lone sequencer on an old disk that first hears a lagging store acknowledges commits that the other two stores then skip, with every node up, so they vanish when that one store stops.
- **Cause.** Any one store's heartbeat released the commits, and later only versions were compared.
- **Fix.** A restarted leader first hears most replicas of each shard, and a store of another log is known by its stamp. See [confirmed-answers](../confirmed-answers.md).
- **Test.** [faults/crossings/lagging-store-hides-an-old-disk.sh](../../faults/guarantees/lagging-store-hides-an-old-disk.sh), and `TestCommitsWaitForMostOfEachShardsStoresAfterARestart`.
