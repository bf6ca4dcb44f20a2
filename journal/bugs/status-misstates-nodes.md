# `status` misstated a stopping node and an unheard store

- **How it showed.** A worker that was finishing its runs after SIGTERM was `starting`. After an election, a stopped store that lacked 130 versions was left out of "the slowest was 2 versions behind".
- **Fix.** Every role reports that it has been told to stop, in its heartbeat and at `/healthz`. While any store is unheard, `status` names it in place of a slowest lag.
- **Test.** `TestStatusSaysThatAWorkerIsStopping` and `TestStatusGivesNoSlowestLagWhileAStoreIsUnheard`.
