# A reservation stopped a tenant for ten seconds after a burst

- **Found by.** A model that also wrote the fix, by putting back two cases that eb55a06's test had.
- **How it showed.** 4 or 40 commits waited for 10 s behind `--reserve` of the whole tree.
- **Cause.** They were weighed against the 300 that had landed just before.
- **Fix.** A holder that asked for its reservation is also killed when several of a tenant's commits wait and none has landed for a second.
- **Test.** `TestSharesOutrankReservations`, which fails without the fix.

Measuring that second by the clock killed a holder after a pause of the leader, so it is counted in steps.
