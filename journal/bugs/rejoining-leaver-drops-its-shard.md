# A store that rejoined a shard could delete it too early

- **Who found it.** A tester of the stores, a model that wrote none of the code, by reading.
- **How it showed.** In a test of the planner, a store was leaving a shard when a replica died. It was picked to replace that one, turned low, and was told to delete the shard. It could have had the last copy of a body. No running cluster has shown it.
- **Cause.** A leaver that joins is no longer listed as leaving, and a join that was given up listed it nowhere.
- **Fix.** The shard's record says that its joiner was leaving, and such a joiner goes back to leaving. A leader of release 0.4 ignores the new field.
- **Test.** `TestALeaverKeepsItsShardIfItsReturnIsGivenUp`.
