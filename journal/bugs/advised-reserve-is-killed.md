# Following the advice `--reserve` got runs killed

**Who found it.** A tester of the dashboard, a model that wrote none of the code.

**How it showed.** Three runs of 3 s reserved a file to which another tenant appended twice a second. All ended `killed` (`fairness`), on an idle cluster.

**Cause.** `stoppedTooLong` killed any holder with `--reserve` once two of another tenant's commits had waited for a second, whether or not a share was lacking.

**Fix.** A holder of up to 64 files is spared while that tenant does not lag and the cluster is not contended. Once [overdue](hung-holder-stops-another-tenant.md) it is aborted, not killed, and runs again.
The other tenant's commits can now wait 10 s or more where they waited one. Wider holds [came later](wide-reserve-is-killed.md).

**Test.** `faults/reservations/advised-reserve-is-killed.sh` and `TestARunThatReservesAFewFilesIsKilledOnlyForAShareThatIsLacking`.

**On a busy cluster** such a holder was still killed, since the other tenant then did lag. It is now aborted like any other. That alone landed 6 of 8 runs: the others were aborted five times, and killed on their sixth attempt.
The promise has runs that rewrite one file fall due in turn, so a sixth attempt that holds a few files now keeps its turn against those (`hasTurnBefore`).
It is still killed for a merged edit that it holds up, or once it is overdue. The test is `faults/reservations/advised-reserve-is-killed-when-busy.sh`.
