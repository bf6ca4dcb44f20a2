# A snapshot landed twice after a zone was lost

- **Who found it.** A tester of the ledger, a model that wrote none of the code.
- **How it showed.** If the zone with the leader and a run's worker is lost just after the run was given a snapshot's id, the run starts again without that snapshot and lands, and a run from the snapshot lands too, so its effects are committed twice.
- **Cause.** An amendment is a kind of check, and so was answered before its record was replicated.
- **Fix.** No reply goes ahead of the log. See [confirmed-answers](../confirmed-answers.md).
- **Test.** [faults/ledger/snapshot-lands-twice-after-a-lost-zone.sh](../../faults/ledger/snapshot-lands-twice-after-a-lost-zone.sh), and the simulation's audit of answers.
