# Python missed a refresh after a snapshot

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** Kept bytecode passed for a module that a rival had rewritten at the same size, within the second.
- **Cause.** A loaded branch did not know which seconds its programs had been shown.
- **Fix.** Loading notes them, so the refresh waits for the next second.
- **Test.** `TestARefreshAfterASnapshotGivesAFileOfTheSameSizeALaterSecond`.
