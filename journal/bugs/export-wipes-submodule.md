# An export wiped a submodule's folder

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Uncommitted work went with it.
- **Cause.** Git does not refuse to replace one with a link.
- **Fix.** The export refuses first.
- **Test.** [faults/git/export-wipes-submodule.sh](../../faults/imports/export-wipes-submodule.sh), which fails at 9887434.
