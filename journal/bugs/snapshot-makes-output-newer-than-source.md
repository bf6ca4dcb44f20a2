# A snapshot made an output newer than its source

- **Who found it.** A tester of the mount, a model that wrote none of the code.
- **How it showed.** A run from a snapshot kept a stale output, if the source had been given `chmod +x` or a date.
- **Cause.** Loading timed writes anew and kept dates as they were.
- **Fix.** A saved branch has every time that it showed, and loading makes them again in that order. One of release 0.4 is loaded in the order of its revisions, without the dates of written files.
- **Test.** [faults/mount/snapshot-makes-output-newer-than-source.sh](../../faults/times/snapshot-makes-output-newer-than-source.sh), and `TestABranchOrdersItsFilesAsALocalFolderDoes`.
