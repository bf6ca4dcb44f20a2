# A one-line pull request deleted the rest of the workspace

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Its history had an export by a token with a read prefix.
- **Cause.** The export did not say that it was partial, failed to verify, and was passed over for an older base.
- **Fix.** Exports name their view in a trailer. An import refuses a history with an export that it cannot verify.
- **Test.** [faults/git/partial-export-deletes-rest.sh](../../faults/imports/partial-export-deletes-rest.sh), which fails at 9887434.

An existing test imported an export that was amended under the exporter's address. It now expects the refusal, and then names the base.
