# Frequent elections put off all repair

- **Who found it.** A tester of the stores, a model that wrote none of the code, by reading. It was shown in a Go test, and not on a running cluster.
- **How it showed.** With a new leader every 8 s, a dead store kept its shards for good.
- **Cause.** A store is replaced after 30 s at fault, and each leader counted from zero.
- **Fix.** A store's time at fault is logged in steps of 5 s, and the next leader counts on from there. Terms of under 5 s still add nothing, nor do terms of under 15 s for a stall, which takes that long to see.
- **Cost.** A store that fails changes the configuration six more times, and six again as it is forgiven.
- **Test.** `TestFrequentElectionsPutOffNoRepair`.
