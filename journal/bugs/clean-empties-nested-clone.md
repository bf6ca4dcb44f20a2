# `git clean` emptied a nested clone

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Git spares those.
- **Cause.** The throwaway tree lacked its `.git`.
- **Fix.** It gets one.
- **Test.** [faults/git/clean-empties-nested-clone.sh](../../faults/git/clean-empties-nested-clone.sh), which fails at 9887434.
