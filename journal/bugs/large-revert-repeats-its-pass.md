# A large revert did its whole pass five times

- **Found by.** CI, in which `TestALargeRevertLandsAmongRivals` was killed after five minutes with race-built nodes. A model that wrote none of the code traced it.
- **Cause.** A revert reserves each group of files on reaching it, apart from its branch. Those holds were not in the run's footprint. So each attempt started with none of them, reached the rival's files last, and lost at its end.
- **Fix.** The next attempt starts with what the last one held. A revert cannot hang, so it need not run a doomed attempt to its end. The test's limit is unchanged.
- **What failed.** It was first taken for a slow machine, and passed whenever it was repeated alone.
- **Test.** `TestARevertsNextAttemptStartsWithWhatItsBulkHeld`.
