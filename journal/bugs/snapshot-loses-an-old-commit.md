# A snapshot lost the old commit under a branch

**Who found it.** A tester of git's fixes, a model that wrote none of the code.

**How it showed.** With over 1,024 versions, a branch began at a commit from `git log FILE`. In a run from a snapshot, git could neither list nor merge it.

**Cause.** A snapshot has the trunk's commits, and not [a file's older ones](old-commit-is-no-ancestor.md).

**Fix.** A snapshot now holds them, in a new field. One without it opens as before.

**Test.** `faults/run git/snapshot-loses-an-old-commit`, and `TestAFilesHistoryReachesPastTheNewestVersions`.
