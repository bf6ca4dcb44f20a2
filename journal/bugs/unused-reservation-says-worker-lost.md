# An import's unused reservation ended as `worker_lost`

- **Found by.** A tester, a model that wrote none of the code, with [two mirrors under a check](imports-of-two-folders-conflict.md).
- **How it showed.** Each import that tried again left a receipt that says `killed (worker_lost)`, though no worker was lost. It repeats every time.
- **Cause.** After a loss, the client reserves in a run on the gateway. An import that needs a check goes to a worker as another run, so the first ends unused. The gateway blamed any such end on a loss.
  So it did if the client gave up while it held the reservation, as a mirror does when another has imported the commit.
- **Fix.** That run ends `aborted (closed)`, and says why. A client of 0.5 still gets `worker_lost`: after a broken stream, only that makes it look for its import under the other id.
- **Test.** `TestACheckedImportThatTriesAgainLosesNoWorker`.
