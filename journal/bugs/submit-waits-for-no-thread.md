# Python's `submit` waited for no thread

- **Found by.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A run landed without the file that one of its threads had yet to write. An exit would have waited.
- **Cause.** Joining every thread would hang on an idle pool, and ending the pools would spoil them for a repair, so none was joined.
- **Fix.** The calls that submit wait until each thread that is no daemon has ended or is idle. A thread's stack says that: it is a pool's with no task, a server's between requests, or it waits on a queue or an event with no timeout, or for the second time. One that joins the main thread gets what an exit does, which also ends the pools. After 60 s of a thread outside a pool that does neither, the call raises `OSError` and names it.
- **Test.** `TestASubmissionSavesWhatAnExitWould`, and `faults/python/submit-waits-for-no-thread.sh`.

**Cost.** A program with threads waits at least 5 ms more. One whose thread loops on `time.sleep` for ever used to land, and must now make that a daemon. Nothing tells it from a slow writer.
