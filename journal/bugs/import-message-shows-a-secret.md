# An import's message showed a secret

**Who found it.** A tester of how features cross, a model that wrote none of the code.

**How it showed.** A tenant's secret in `import -m` stayed in the log, where other tenants read it.

**Cause.** Only workers masked receipts, and a gateway ends an import itself.

**Fix.** A gateway masks the message when it accepts a run of its own.

**Test.** `faults/crossings/import-message-shows-a-secret.sh`.
