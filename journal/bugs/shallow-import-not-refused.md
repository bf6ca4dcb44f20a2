# A shallow clone was merged as unrelated

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** An agent's deletion was undone.
- **Cause.** It was refused only if there were notes of imports.
- **Fix.** Any shallow clone with no base is refused, if the directory has files.
- **Test.** [faults/git/shallow-import-not-refused.sh](../../faults/imports/shallow-import-not-refused.sh), which fails at 9887434.
