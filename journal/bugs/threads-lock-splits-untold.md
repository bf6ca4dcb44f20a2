# A thread's lock split, and nobody was told

- **Found by.** A tester of work in a run, a model that wrote none of the code.
- **How it showed.** A thread with its own descriptors held a lock on a file that a refresh replaced, and a second program took the lock.
- **Cause (read).** Only a process's first thread was looked at.
- **Fix and test.** Those of [the same fault in a move](thread-with-its-own-descriptors-is-missed.md). The finder's script passes too.
