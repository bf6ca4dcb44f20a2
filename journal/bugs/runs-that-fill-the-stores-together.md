# Runs that fill the stores together are all aborted

- **Who found it.** A tester of the fixes to stores, a model that wrote none of the code.
- **How it showed.** Two runs staged 70 MiB each at once, on a store of 100. Both were aborted with `limit`, and their changes were lost.
- **Cause.** [The rule for large runs](large-run-keeps-the-stores-full.md) blames every run that has staged more than the disk's margin, and none that has staged less.
- **Fix.** None yet: it is open. The rule stays, since without it both wait and all runs are refused until one is killed. A store could blame only the waiting run that has staged most, but the replicas would have to agree. That was not tried.
- **Test.** `faults/store/runs-that-fill-the-stores-together.sh`, a race that showed the fault in 4 of 4 runs.
