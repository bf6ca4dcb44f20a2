# `--skip-worktree` protected nothing

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** It exited 0, and `git checkout .` then destroyed the edit.
- **Cause.** See [the fuller entry](index-hides-what-lands.md).
- **Fix.** The same.
- **Test.** [faults/tools/skip-worktree-protects-nothing.sh](../../faults/git/skip-worktree-protects-nothing.sh).
