# An edit of a large file was invisible to git

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** `reset --hard` exited 0, and the edit landed.
- **Cause.** Its stand-in held only the path and size.
- **Fix.** It also holds a version or a time.
- **Test.** [faults/git/large-edit-invisible.sh](../../faults/git/large-edit-invisible.sh), which fails at 9887434.
