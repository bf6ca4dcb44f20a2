# A reviewed run lands twice

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** A dry run's review branch was imported, and `apply` of the run then appended its line again.
- **Cause.** Only `apply` set the marker that makes kept changes land once.
- **Fix.** An import names, in its message, each run whose review commit it brings, and the gateway claims that run's marker and its snapshot's in the same commit. So either order ends `already_done`, and a revert frees both. A commit is known by its `Branchyard-Run` line, which a rebase or a squash keeps. The importer must own the run or be the operator, since anyone else could block a stranger's apply. A gateway of 0.4 ignores the line.
- **Test.** `faults/operator/reviewed-run-lands-twice.sh`, and `applied-review-lands-again.sh` for the other order.
