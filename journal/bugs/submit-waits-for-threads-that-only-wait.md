# Python's `submit` waited for threads that only wait

- **Found by.** A tester of the fixes, a model that wrote none of the code.
- **How it showed.** `submit` hung while a pool's task read a pipe or waited for the submitter, and waited for a watchdog to fire. It raised `OSError` for an idle event loop. A thread that paced its writes with `Event.wait` counted as idle, and lost files.
- **Cause.** [The fix for lost writes](submit-waits-for-no-thread.md) guessed from a thread's stack whether it was idle.
- **Fix.** That fix is taken back, and its bug is open again. No exact rule exists: a timer that will write and a watchdog that is cancelled after the submission have the same stack. Joining or refusing every thread would break programs that follow the released docs. The old bug has a plain remedy, which is to join the writers first.
- **Test.** `TestASubmissionWaitsForNoThread`.
