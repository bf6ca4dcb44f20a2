# A search conflicts with a merged edit

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Its result is empty before and after.
- **Cause.** What is followed is the result without the branch's changes.
- **Fix.** The search is tried on the merged file. If that gives what the agent saw, the commit records the committed file's new hit, so `verify` still agrees.
- **Test.** [faults/search/search-conflicts-with-merged-edit.sh](../../faults/search/search-conflicts-with-merged-edit.sh). Its other cases add a match and move one, and must still conflict.

Leaving the branch's paths out was rejected on paper: a rival's merged edit that adds a match would then be missed.