# An excluded path was a read

- **Who found it.** A tester of the fixes to merges and ordinary tools, a model that wrote none of them.
- **How it showed.** After `git add . ":(exclude)FILE"`, a run conflicted with a change to that file. Release 0.4 landed it.
- **Cause.** [An earlier fix](archive-misses-new-attributes.md) made reads of all the paths that `git add` names.
- **Fix.** An excluded path is not a named one.
- **Test.** [faults/tools/excluded-path-is-a-read.sh](../../faults/git/excluded-path-is-a-read.sh).
