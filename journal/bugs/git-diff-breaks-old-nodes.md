# `git diff` made records that 0.4 refuses

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** During the upgrade, after `git diff HEAD~1` on a new worker, an old gateway failed `verify` or a backup, and an old worker could not start from the snapshot.
- **Cause.** The comparison was recorded as a search with a new argument, `versions`, and 0.4 refuses one that it does not know.
- **Fix.** Every search for versions is stored as a search for times, with the sum that 0.4 computes for that. A field that 0.4 skips asks for the versions too, and has their total for `verify`. A file's version only rises, so the total misses no change. An old node judges the search by names and times alone. At first `verify` still failed, because an old gateway passes the field on to a new store. So stores ignore it, and a new node asks them with the argument.
- **Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.
