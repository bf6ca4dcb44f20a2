# Python's `submit` waits for no thread (open)

- **Found by.** A tester of the clients, a model that wrote none of the code.
- **How it shows.** A run lands without the file that one of its threads had yet to write. An exit would have waited.
- **Cause.** Joining every thread would hang on an idle pool, and ending the pools would spoil them for a repair, so none is joined.
- **Tried, and taken back.** 93ff4aeb waited until each thread had ended or its stack looked idle. That [hung programs that had worked](submit-waits-for-threads-that-only-wait.md), and still lost files.
- **Test.** `faults/python/submit-waits-for-no-thread.sh`, which is expected to fail.
