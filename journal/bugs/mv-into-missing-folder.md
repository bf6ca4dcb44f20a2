# `git mv a docs/` made a file called `docs`

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** With `-f` in a loop, files were lost.
- **Cause.** The trailing slash was cleaned away first.
- **Fix.** Such a destination must be a directory, unless a directory is moved.
- **Test.** [faults/git/mv-into-missing-folder.sh](../../faults/git/mv-into-missing-folder.sh), which fails at 9887434.
