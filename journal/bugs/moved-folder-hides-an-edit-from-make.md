# Renaming a folder hid an edit from make

- **Who found it.** A tester of the mount, a model that wrote none of the code.
- **How it showed.** After an edit and a rename of its folder, the old output was up to date.
- **Cause.** Untouched files got new times, and edited ones kept theirs.
- **Fix.** A file keeps its place at a new path. If one of a rename's files replaces another, all are timed anew, in order. See [order-of-files](../order-of-files.md).
- **Test.** [faults/mount/moved-folder-hides-an-edit-from-make.sh](../../faults/times/moved-folder-hides-an-edit-from-make.sh), and `TestABranchOrdersItsFilesAsALocalFolderDoes`.

`TestARenameGivesAPathANewTime` demanded that a renamed folder's files be newer than an earlier write, which is this bug. It now demands their old place, with a time that was not stored. `TestFilesOfOneImportDoNotPassForEachOtherAtANewPath` covers what the new times were for.
