# Renumbering committed files loses the last

- **Who found it.** A tester of the fixes to checks and the mount, a model that wrote none of the code.
- **How it showed.** `mv 2.out 3.out; mv 1.out 2.out` exits 0 and lands no `3.out`, if both were committed and `.gitignore` matches them. The receipt names it as left out.
- **Cause.** A moved file [is a backup](../what-is-scratch.md) once its old path has any file, even another of the workspace.
- **Fix.** None has been tried. A path would have to record that its present file has a lineage of its own.
- **Test.** [faults/mount/renumbered-files-lose-the-last.sh](../../faults/mount/renumbered-files-lose-the-last.sh).
