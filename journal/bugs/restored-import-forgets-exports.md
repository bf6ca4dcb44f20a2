# After `restore` and `retain`, an import undid commits

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Exports from before the backup were no longer known.
- **Cause.** The origins were only in the message of version 1.
- **Fix.** A restore also writes them to a context key of the runtime's own.
- **Test.** [faults/git/restored-import-forgets-exports.sh](../../faults/imports/restored-import-forgets-exports.sh), which fails at 9887434.
