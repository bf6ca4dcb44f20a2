# A sparse checkout overwrote a new file

**Who found it.** A tester of git in a run, a model that wrote none of the code, before any release had the fault.

**How it showed.** A run staged a new file and switched to a branch with a folder of that name. The file was deleted, where git refuses. A file that another program made while git ran was overwritten too.

**Cause.** [The rule for keeping a sparse checkout](../checkouts-with-known-sources.md) looked only at untracked and ignored names, and only before the command.

**Fix.** A command that may add a file, or put a folder in a file's place, gets an index of every file.

**Test.** The cases in `e2e/gitsources_test.go`.
