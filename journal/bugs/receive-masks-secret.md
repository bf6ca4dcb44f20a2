# `message receive` masked the message

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** `postgres:16` arrived as `***:16`, and had left the mailbox.
- **Cause.** It travelled as the run's output.
- **Fix.** A built-in agent's result is delivered apart, unmasked.
- **Test.** [faults/clients/receive-masks-secret.sh](../../faults/security/receive-masks-secret.sh), which fails at 9887434.
