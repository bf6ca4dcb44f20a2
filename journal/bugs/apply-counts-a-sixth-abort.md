# An apply could report six aborts

- **Found by.** The [simulation](../simulating-more.md), in one of 290 seeds with tools.
- **How it showed.** An apply's checks lost five times. A commit had also changed one of its files, so the sixth attempt found that the changes no longer fit. The receipt counted six aborts.
- **Cause.** The leader counted every ending for a conflict as an abort. This attempt had lost no race: the change came before it began.
- **Fix.** It is not counted in an attempt that cannot lose. The reason is still `conflict`, which the checker reports for any run but an apply. An apply that really lost its sixth attempt would go uncounted too, so the audit and the simulation look for that in the receipt's detail.
- **Test.** `TestChangesThatNoLongerApplyAreNoSixthAbort` in `internal/sequencer/ledger`.
