# A stopping worker lost a branch that waited in the train

- **Found by.** A tester of checks, a model that wrote none of the code.
- **How it showed.** An open branch had been committed, and waited behind other runs. Its worker was told to stop and was later killed, and the work was lost.
- **Cause.** A wait in the train has no bound, and the train knew nothing of stopping workers.
- **Fix.** Runs on a stopping worker go first, and among them those that cannot be run again. One of those that still waits after ten minutes ends with its changes kept.
- **Test.** `TestARunWhoseWorkerIsStoppingGoesNext` and `TestAWaiterThatCannotStartAgainKeepsItsWorkBeforeItsWorkerIsKilled`.

A waiter does not move, since its sandbox has usually ended. Giving all such runs the turn at once would have them abort each other. With one rank for all of them, the branch still waited behind 15 runs of its own worker.
