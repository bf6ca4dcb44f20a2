# A refresh forgot a missing path deep in a new directory

- **Who found it.** A tester of refreshes and repairs, a model that wrote none of the code.
- **How it showed.** An agent found `locks/deploy/prod` missing. A refresh told it of `locks/deploy/`, and nothing ever told it of `prod`.
- **Cause.** The mount records only that `locks` is missing. The refresh replaced that with one listing, which covers one level.
- **Fix.** A refresh lists every directory under one that was missing, then and later. It costs a listing for each, and the run depends on all of their names.
- **Test.** `faults/refresh/refresh-forgets-a-deep-missing-path.sh`. `TestARefreshWatchesAllUnderADirectoryThatWasMissing` in `branch`.
