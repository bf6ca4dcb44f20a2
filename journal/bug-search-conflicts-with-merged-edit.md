# A search conflicts with a merged edit

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Its result is empty before and after.
- **Cause.** What is followed is the result without the branch's changes.
- **Fix.** None yet: it is a [known issue](../README.md#known-issues).
- **Test.** [faults/search/search-conflicts-with-merged-edit.sh](../faults/search/search-conflicts-with-merged-edit.sh), which is expected to fail.

Leaving the branch's paths out was rejected on paper: a rival's merged edit that adds a match would then be missed. The search has to be tried on the merged file.
