# Renumbering ignored files lost the last

**Who found it.** A tester of the fixes to the mount, a model that wrote none of the code.

**How it showed.** With tracked files that `.gitignore` matches, `mv 2.out 3.out; mv 1.out 2.out` landed without `3.out`.

**Cause.** Any file at the old path was taken for a later version of the one that had left, which made that one a backup.

**Fix.** Another file of the workspace that is moved there is no later version. A file that left for a longer name, as backups do, still counts as one.

**Test.** `faults/mount/renumbered-files-lose-the-last.sh`.
