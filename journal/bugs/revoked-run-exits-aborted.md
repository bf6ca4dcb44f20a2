# `run` said aborted for a run that committed

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A token was revoked while the run went on.
- **Cause.** Errors after acceptance kept codes that mean that nothing was accepted.
- **Fix.** They are `unavailable` at the gateway, and the client takes any output as a sign of acceptance.
- **Test.** [faults/clients/revoked-run-exits-aborted.sh](../../faults/commands/revoked-run-exits-aborted.sh), which fails at 9887434.
