# An import dies with its gateway

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It ends `killed`.
- **Cause.** The gateway executes it.
- **Fix.** None yet: it is a [known issue](../../README.md#known-issues).
- **Test.** [faults/restarts/import-dies-with-gateway.sh](../../faults/restarts/import-dies-with-gateway.sh), which is expected to fail.

Not built. The manual promises this receipt. Starting again under the same id needs a new gateway to take over a run whose old one is still within its lease.
