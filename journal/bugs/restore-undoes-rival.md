# `git restore` undid a rival's commit

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** After a conflict it gave the file from before.
- **Cause.** The shim kept each file's original in `/tmp`, which outlives a repair.
- **Fix.** It notices that the history has moved, and forgets the files that others have changed.
- **Test.** [faults/git/restore-undoes-rival.sh](../../faults/git/restore-undoes-rival.sh), which fails at 9887434.
