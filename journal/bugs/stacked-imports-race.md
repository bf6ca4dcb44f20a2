# Two imports at once gave what no order would

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A file that the newer one deleted stayed for good.
- **Cause.** The notes that gave the base were a read only in some cases.
- **Fix.** Every import reads them. Losing to another import does not use up a try.
- **Test.** [faults/git/stacked-imports-race.sh](../../faults/imports/stacked-imports-race.sh), which fails at 9887434.
