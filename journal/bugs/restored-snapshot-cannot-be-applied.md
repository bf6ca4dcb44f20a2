# A restored snapshot cannot be applied

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A refresh dropped a rename, a snapshot was taken, and a rival changed the old path again. A dry run from the snapshot could be applied in the first cluster, and conflicted in a restored one. Nothing lands wrongly.

**Cause.** A backup makes the stale path a debt again. A program that ends with a debt kept the copies of all dropped writes, even those that a refresh had handed back earlier. In the first cluster it had no debt, and kept none.

**Fix.** A program that finishes without having heard of the debts keeps only the writes that were dropped for those. One that fails, or was told, still keeps them all.

**Test.** `faults/operator/restored-snapshot-cannot-be-applied.sh`.
