# After an upgrade, a second tenant's import lost its base

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A removed file came back.
- **Cause.** The shared note needed one that only the first tenant could read.
- **Fix.** Such a note names that tenant, and another's import refuses and asks for `--base`.
- **Test.** [faults/git/upgraded-import-loses-base.sh](../../faults/upgrades/upgraded-import-loses-base.sh), which fails at 9887434.
