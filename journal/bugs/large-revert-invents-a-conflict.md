# A large revert invents a conflict

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** A tenant made a file, removed it, made it again and imported a large folder. `revert --all-of` always conflicted.
- **Cause.** A chunk may take only a file that one commit alone changed. That was judged from snapshots, in which a missing path has no version.
- **Fix.** A revert that needs chunks counts the commits that touch each path, or anything above or under it. That costs another pass over their changes, and 8 bytes for each.
- **Test.** `faults/operator/large-revert-invents-a-conflict.sh`.
