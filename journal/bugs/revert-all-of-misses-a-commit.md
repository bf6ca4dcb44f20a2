# A tenant's revert misses a commit

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** A tenant committed while `revert --all-of` was under way. The revert landed after that commit, and left it standing.
- **Cause.** The list of commits was read at the fork, and never validated.
- **Fix.** The list is a key, which each of the tenant's commits changes blindly and the revert reads. So the revert conflicts, tries again, and reserves the list like any other read. Every tenant's commit marks one more key at the sequencers. A leader of 0.4 does not. Against a tenant that was making 6,000 commits, the revert took four attempts and 63 s, since the last reserves each read. Before, it took 7 s and left 3,011 files standing.
- **Test.** `faults/operator/revert-all-of-misses-a-commit.sh`.
