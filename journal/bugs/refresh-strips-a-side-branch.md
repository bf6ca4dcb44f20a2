# A refresh took an edit out of a side branch

**Who found it.** A tester of features in combination, a model that wrote none of the code.

**How it showed.** An edit on a git branch that was not checked out vanished in a refresh, unreported, and the rest of its commit landed.

**Cause.** A move dropped each change to a file that a rival had changed, counting on the working tree to have it. The checked-out commits lost merged edits too, so `git reset --hard` dropped them.

**Fix.** Commits and the index merge under the file's rule. A side branch that does not merge stays whole where it is: see [the design](../git-undoes-no-rival.md).

**Test.** `faults/run git/refresh-strips-a-side-branch`, and `TestGitKeepsBothSidesOverARefresh`.
