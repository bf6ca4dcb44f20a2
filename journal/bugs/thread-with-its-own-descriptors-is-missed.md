# A move missed the descriptors of a thread that had its own table

- **Who found it.** By reading. `unshare` is refused in a sandbox, but `close_range` and `clone` give a thread its own table too.
- **How it showed.** A file passed for a log, so the thread read half of each version. A lock split untold.
- **Cause.** Only a process's first thread was scanned.
- **Fix.** Each table is scanned once. `kcmp` tells which threads share one, so a program with many threads pays one call for each.
- **Test.** The script of this name.
