# An import dies with its gateway

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It ends `killed`.
- **Cause.** The gateway executes it.
- **Fix.** The client gives all its tries one random key, and numbers them. The leader hands the run to a later try at once,
  under a new serial. A gateway whose stream breaks waits 10 s for that before it kills the run.
- **Not chosen.** Waiting for the old gateway's lease costs 10 s, and does nothing for a broken connection to a gateway that lives.
  Without the numbers, a paused gateway could wake and take the run back for a stream that is dead.
- **Test.** `TestAnImportWithAnIDAndAnExportOutliveTheirGateways`, `TestOnlyALaterTryOfTheSameImportTakesItOver` and `TestAnImportLeavesAGatewayThatIsCutOff`.

Each try sends every file again, as an export that moves reads every file again. Neither ends if no gateway lasts as long as one try.
