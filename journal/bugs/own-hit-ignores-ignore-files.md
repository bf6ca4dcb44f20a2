# A search of the run's own files missed a changed ignore file

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The run committed on a result that no longer held.
- **Cause.** Verdicts on the branch's own paths were not kept.
- **Fix.** They are kept with the search, and judged again as it follows the head.
- **Test.** [faults/search/own-hit-ignores-ignore-files.sh](../../faults/search/own-hit-ignores-ignore-files.sh), which fails at 9887434.

An ignore file that the branch has itself edited under a merge rule is still frozen in the search.
