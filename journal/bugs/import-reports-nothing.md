# A repeated import reported nothing written

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The first reply had been lost.
- **Cause.** Only the receipt was returned.
- **Fix.** The counts come from the commit.
- **Test.** [faults/clients/import-reports-nothing.sh](../../faults/imports/import-reports-nothing.sh), which fails at 9887434.
