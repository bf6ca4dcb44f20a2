# A retried import showed a secret

- **Who found it.** A tester of the guards, a model that wrote none of the code.
- **How it showed.** After a lost race, a secret in an import's message reached the log.
- **Cause.** Only acceptance masked the message, and an import that reserves is accepted before it has one.
- **Fix.** The run keeps its tenant's secrets. It masks its message, and the paths and detail in its receipt.
- **Test.** `faults/imports/retried-import-shows-a-secret.sh`.
