# Exporting a collected version exited 0

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It said that it had added nothing.
- **Cause.** An empty page was taken for nothing new.
- **Fix.** It is an error.
- **Test.** [faults/git/export-at-collected-exits-0.sh](../../faults/imports/export-at-collected-exits-0.sh), which fails at 9887434.
