# Showing an imported commit was no read

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** A run copied a value from `git show` of an imported commit, and committed after a rival had changed that file.

**Cause.** A blob was a read only of the paths at which the trunk's loaded directories had it.

**Fix.** Serving an imported commit or tree gives each object under it a path, and serving a blob reads those. That takes memory for each name in such a tree, from the tenant's share.

**Test.** `faults/run git/show-of-imported-commit-is-no-read`, and `TestWhatGitShowsWithoutNamingItIsARead`.
