# Last attempts were killed for a jam

- **Found by.** A model that also wrote the fix, in the load model's seeds 93039 and 93051. It came with [an earlier fix](reserved-tree-parks-others.md).
- **How it showed.** 14 of 17 long runs were killed, where 9887434 lost 2.
- **Cause.** The rule that passes a holder after 1.6 s with 20 commits stopped also killed those that could not be aborted.
- **Fix.** It spares last attempts. Every run of both seeds lands.
- **Test.** `TestNoLastAttemptIsKilledWhenAllTenantsWaitAlike`, which fails without the fix.

Their backlog still grows in 93051, mostly of writers that wait behind long readers. Sparing fifth attempts too broke another test of starvation.
