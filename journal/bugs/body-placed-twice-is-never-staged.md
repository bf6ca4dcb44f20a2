# A body that was placed twice was never staged

- **Who found it.** The first fault case of batches, before they landed.
- **How it shows.** A commit named a body that no store had. Its shard stopped applying the log.
- **Cause.** A run remembers what it last staged, so that equal bytes are not sent again. It kept the very `Body` of the sealed effects. Placing those again gave it a new ordinal, which then passed for the staged one. A batch's first run does that always, since it offers its commit and then submits it. Before batches it took a check that was set and removed again during one commit.
- **Fix.** It keeps a copy.
- **Test.** `faults/checks/batches-share-a-check.sh`, and the train's story in the simulation.
