# A restore let a removed node back in

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** After `restore --from` in a folder that had served before, a removed worker registered with its retired certificate, and was given runs.

**Cause.** The restored ledger distrusted nobody, and the folder kept its authority. That trust also had the revision 0, which no node adopts, so the nodes did not learn the oldest release either.

**Fix.** A restore into an existing folder begins a new generation of certificates and retires the others. The trust has that, the folder's removed names, and a revision. Refusing a used folder would not do, since one of real machines shows no sign of use.

**Test.** `faults/backups/restore-in-place-readmits-a-removed-node.sh`.
