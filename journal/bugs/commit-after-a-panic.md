# A run could commit after a request to its mount had panicked

A panic in a handler was logged and answered with `EIO`, and the branch went on. `test -e` takes that for "no such file", and no read is recorded.
Such a panic [once let a check pass](../a-fast-mount.md#waiting-without-the-lock). That one was fixed, but the next would have done the same.

A panic now fails the branch, as a store's error does. No input is known to cause one, so `TestARunCannotCommitAfterARequestPanicked` plants it.

The mount's background fetches ran outside that handler, so a panic in one ended the worker and every tenant's runs on it. They now fail only their branch too (`TestAFetchThatPanicsFailsOnlyItsBranch`).
