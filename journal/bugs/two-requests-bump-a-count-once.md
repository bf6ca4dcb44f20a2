# Two pull requests raised a count once

**Who found it.** A tester of imports, a model that wrote none of the code.

**How it showed.** Two pull requests each raised a count from 5 to 6, and edited different lines of one other file. Both imports succeeded, and the count was 6. Promise 2 says that they conflict.
The same happened to a run's increment once `retain` had dropped it, if a later commit had changed the file's mode. If the file's last commit was dropped, the import failed with an error about old versions, even for a copy.

**Cause.** A revision that changed every file of an earlier import counted as its squashed copy. History that was no longer kept counted as copied.

**Fix.** Doubt is a conflict, which a rebase settles. A copy needs one more sign:

- it has one of the import's edits to a file that no rule counts in;
- it has one of the import's commits, or names one, as `merge --squash` does;
- it has a commit with the same author and time, which the committer's time or the reflog shows to have been made again.

Author and time alone were ruled out on paper, since a script makes two commits in a second. For a dropped version, the import's note still names the revision.

**Cost.** A squashed copy with a new message now conflicts if all that it changed was a count or a changelog. So does a picked export whose run `retain` has dropped.

**Test.** `faults/imports/two-requests-bump-a-count-once.sh`, and `TestRandomImportsTellAnEqualChangeFromItsCopy`.
