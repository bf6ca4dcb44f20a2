# Commits vanished after a sequencer came back on an old disk

- **Who found it.** A tester of the ledger, a model that wrote none of the code.
- **How it showed.** After a lone sequencer returns with a slightly old disk that still has every commit, all nodes say up, but the next several commits are acknowledged and never applied by any store, while later ones are.
- **Cause.** The leader compared only versions with the stores, which follow the log by index.
- **Fix.** Batches carry a chain of stamps, which stores and the leader check. Comparing indexes is not enough, since the new log grows past the old end. See [confirmed-answers](../confirmed-answers.md).
- **Test.** [faults/ledger/new-commits-vanish-after-an-old-disk.sh](../../faults/ledger/new-commits-vanish-after-an-old-disk.sh), and `TestAStoreOfAnotherLogIsKnownHoweverLongThisOneGrows` and `TestAShardAppliesOnlyTheLogThatItHasFollowed`.
