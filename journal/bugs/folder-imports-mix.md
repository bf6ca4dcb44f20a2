# Two folder imports mixed

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The workspace had files of both.
- **Cause.** A file that was found equal was neither written nor read.
- **Fix.** Equal files are reads, at the client and at the gateway.
- **Test.** [faults/git/folder-imports-mix.sh](../../faults/imports/folder-imports-mix.sh), which fails at 9887434.
