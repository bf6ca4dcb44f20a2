# A restored snapshot cannot be applied (open)

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A refresh dropped a rename, a snapshot was taken, and a rival changed the old path again. A dry run from the snapshot could be applied in the first cluster, and conflicted in a restored one. Nothing lands wrongly.

**Cause.** By reading: a backup makes the stale path a debt again, and the copies of the writes that were dropped earlier then count as work that no longer fits.

**Fix.** None was tried. Forgetting those copies could lose work that the agent has yet to make again.

**Test.** `faults/operator/restored-snapshot-cannot-be-applied.sh`, which is expected to fail.
