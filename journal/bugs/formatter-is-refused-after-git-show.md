# A formatter was refused after `git show`

- **Found by.** A tester of the fixes, a model that wrote none of the code.
- **How it showed.** A gate ran `git show --stat HEAD` or made a work tree, and copied nothing. Its formatter undid a slip in one file, and the whole run ended `check_failed`.
- **Cause.** [The fix for copies](gate-copies-the-base-back.md) counted every blob that git opened, for all but eight commands, and never asked how the file had been written.
- **Fix.** A file counts as a copy if its writer had a file of that size open for reading, or is `rsync` or the like. A blob that git printed by name counts against any writer. One in a work tree or an archive counts against a copy, and against another writer unless the run changed only its spacing. One in a patch counts only against a copy, and one that was only counted, never.
- **Test.** `TestACheckLandsItsOwnEditsAndNoOtherCommitsFiles`.

A gate that makes a work tree of the base, and whose formatter undoes a run's whole change of more than spacing in some file, is still refused. So is one that prints that file with `git show`. The changes are kept.
