# `git diff` makes records that 0.4 refuses (open)

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** During the upgrade, after `git diff HEAD~1` on a new worker, an old gateway fails `verify` or a backup, and an old worker cannot start from the snapshot.

**Cause.** The comparison is recorded as a search with a new field.

**Fix.** None was tried. Leaving the field out would let a stale comparison commit.

**Test.** `faults/rollout/git-diff-breaks-old-nodes.sh`, which is expected to fail.
