# A checked import merged a folder's files

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** One folder, imported twice at once, got its changelog item twice.
- **Cause.** An import that goes to a worker lost each file's `merge` flag, and the worker merges whatever has a rule.
- **Fix.** Such an import depends on each file that it replaces without that flag.
- **Test.** [faults/bridge/checked-import-appends-twice.sh](../../faults/imports/checked-import-appends-twice.sh).
