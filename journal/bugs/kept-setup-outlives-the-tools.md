# A kept set-up outlived the programs that made it

- **Found by.** A reader of other projects' public bug reports, a model that wrote none of the code.
- **How it showed.** After an upgrade in a tenant's root folder, checks got a dangling link, or a copy of the old tool, for up to a day.
- **Cause.** A result's key had an image's digest, but only the path of a root folder, and nothing of the machine's `/usr`.
- **Fix.** The worker watches those folders with inotify, and the key has a number that rises with each change. If it cannot watch them, it keeps nothing.
- **Test.** `TestARootHasANewStateAfterAnyChange`.

Comparing every file's time took 1.9 s for the 158,000 of one machine, for each check. Folders' times alone miss a file that is overwritten. Inotify misses a change that another machine makes over NFS.

A second tester overwrote a tool through a hard link outside the root. Files that have several names are now watched themselves.
