# An old program rewrote the cluster's folder

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** After a rotation, one `up` with 0.3 gave every node a retired certificate, and the cluster stayed down at its next start.

**Cause.** `cluster.json` gained fields and kept its format number, so the old program dropped them when it saved.

**Fix.** `authority.json`, which every save reads before it writes, is now of format 2. Format 1 is still read, and is rewritten at the next save.

**Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.
