# An edit in a work tree under /tmp was lost

**How it showed.** An agent made its fix in `git worktree add /tmp/x`, and exited without merging. The run committed nothing, and reported success.

**Cause.** Only trees inside the workspace were judged.

**Fix.** [Those under `/tmp` and `$HOME` are too](../nested-work-trees.md#outside-the-workspace).

**Test.** `faults/git/edit-in-tmp-is-lost.sh`.
