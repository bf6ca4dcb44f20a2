# A long glob stopped everyone's searches

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The stores went on after the run was killed.
- **Cause.** Work was counted by the number of globs.
- **Fix.** It is counted by their bytes, which are bounded.
- **Test.** [faults/search/long-glob-stops-all-searches.sh](../../faults/search/long-glob-stops-all-searches.sh), which fails at 9887434.
