# A repair that ignored a stale directory committed

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The run landed a claim about a directory that a rival had removed.
- **Cause.** The mount's own look at the directory counted as the agent's.
- **Fix.** The runtime's looks leave a path owed, for directories and ignore files too.
- **Test.** [faults/branch/repair-skips-stale-directory.sh](../../faults/refresh/repair-skips-stale-directory.sh), which fails at 9887434.
