# Freeing a worker's caches changed a running check's verdict

- **Found by.** A tester with a record of clients' requests, a model that wrote none of the code.
- **How it showed.** The operator emptied `sandbox/caches`, as the manual allows. The step's files vanished under a check, and a bad change landed.
- **Cause.** Checks' folders were in there, and were looked for only before a check began.
- **Fix.** They are in `sandbox/checks`, and the worker drops kept results by itself when room is short. Looking again afterwards would miss a removal that is under way.
- **Test.** `TestATenantsResultsPushOutOnlyItsOwn`, and the finder's script.
