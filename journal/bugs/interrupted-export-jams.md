# An interrupted export jammed the mirror

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Each later one met git's lock.
- **Cause.** A signal killed git during the checkout.
- **Fix.** The checkout is not cancelled, and has its own process group.
- **Test.** [faults/git/interrupted-export-jams.sh](../../faults/imports/interrupted-export-jams.sh), which fails at 9887434.
