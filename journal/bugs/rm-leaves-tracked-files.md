# `git rm` left tracked files that are ignored

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It exited 0.
- **Cause.** They were listed as untracked files.
- **Fix.** Ignored files are listed too if the workspace has them.
- **Test.** [faults/git/rm-leaves-tracked-files.sh](../../faults/git/rm-leaves-tracked-files.sh), which fails at 9887434.

The forms of `ls-files` and `grep` that go to the real git still miss them.
