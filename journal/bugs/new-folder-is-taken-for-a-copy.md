# A script's new folder was taken for a copy of an export

- **Who found it.** The tests' own `put` had needed `--overwrite`. A tester, a model that wrote none of the code, found the rest.
- **How it showed.** A script that reset files by importing a new folder was refused, or had a file skipped, though nothing had ever been exported. After one export by the same user, a script's second change to a file was a conflict.
- **Cause.** A file's earlier content was enough to make a folder a copy, and so was likeness to an export.
- **Fix.** [The cluster notes exports, and a copy must show that it has missed a commit](../importing-an-exported-folder.md#copies-with-no-mark).
- **Since then.** No folder is taken for a copy. Such a script [needs `--overwrite`](../importing-an-exported-folder.md#only-an-exact-record).
- **Beside it.** After a restore, an import listed nothing that it replaced, since the restore passed for the operator's own earlier import. It no longer does.
- **Test.** The script of this name, in `faults/imports`.
