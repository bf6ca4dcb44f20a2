# A test woke a worker that had exited

**Seen.** `TestAWorkerThatWasGivenUpCommitsNothingOldAndServesAgain` failed with "no such process" in both passes of one CI run, on an overloaded machine.

**Cause.** It stops its worker in order, and its clean-up then sent SIGCONT to that id and required success. That held only until init had reaped the worker.

**Fix.** The test holds a pidfd, and its clean-up may find the worker gone. What it asserts is unchanged.
