# A restored snapshot lands an ignored file (open)

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A rival ignored a snapshot's new file. After a refresh the file stayed out in the first cluster, and landed in a restored one.

**Cause.** It is the price of [an earlier fix](restored-snapshot-keeps-half-under-a-new-ignore.md): `oweStaleReads` marks such files as tracked for good.

**Fix.** None. Undoing that fix would lose work. The mark should last only until a refresh, which needs a new field in a saved branch.

**Test.** `faults/operator/restored-snapshot-differs.sh`, which is expected to fail.
