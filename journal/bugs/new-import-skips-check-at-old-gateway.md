# An import skipped a rule's check at an old gateway

**Who found it.** A tester of importing and exporting, a model that wrote none of the code.

**How it showed.** The new `import` merged a file whose rule has a check, and a gateway of 0.3 landed it unchecked.

**Cause.** The client asked for the gateway's release only before some runs.

**Fix.** It asks before an import that builds on a version too, and sends none to a cluster of 0.3. That costs a client's first such import one call.

**Test.** `faults/upgrades/old-cluster-misreads-a-new-client.sh`.

The case first imports at a gateway of 0.3, which keeps no history. Deleting the three lines that allow that broke its set-up, so they are back.
