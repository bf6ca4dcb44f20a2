# Kills of one tenant at once failed each other

- **Found by.** A trial in which six callers each sent `kill --tenant`.
- **How it showed.** Of six kills with one fence position, five were answered `unavailable`. The clients ask again, but only one wins each round, and each round asks every worker.
- **Cause.** A kill supersedes every other with an earlier position, so that a late copy ends no later run. The leader cannot tell a late copy from a call whose sender still waits.
- **Options.** To answer a superseded kill with success would miss a run that a worker accepted between the two. To let it go ahead would let a late copy end later runs.
- **Fix.** A superseded kill still ends nothing more. It looks in the durable queue, the workers' queues and the live runs, in that order, and succeeds if the tenant has none. Otherwise its caller asks again, as before.
- **Test.** `TestKillsOfOneTenantAtOnceAllSucceed`, which fails without the fix.
