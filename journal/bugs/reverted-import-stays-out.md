# Part of a reverted import never came back

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** 290 files of 300 returned.
- **Cause.** What a note needed was sought only among 256 listed commits.
- **Fix.** For a list that is cut short, git says whether the import brought the commit.
- **Test.** [faults/git/reverted-import-stays-out.sh](../../faults/imports/reverted-import-stays-out.sh), which fails at 9887434.
