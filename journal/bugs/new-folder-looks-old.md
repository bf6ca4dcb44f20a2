# A new folder looked old

**Who found it.** A tester of the mount, a model that wrote none of the code.

**How it showed.** Four processes each added 1 to a file five times, under a lock that is a folder. Each new lock looked abandoned, and 5 landed.

**Cause.** Only a change to its names gave a folder a time. Until then it had the attempt's start.

**Fix.** A folder is timed when it comes to be: by `mkdir`, by a rename, by a typed write under it, or by a refresh.

**Test.** `faults/times/new-folder-looks-old.sh`.
