# `merge-file --write` truncated its file

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The disk was full.
- **Cause.** It wrote in place.
- **Fix.** It renames a new file over the old.
- **Test.** [faults/workers/merge-file-truncates.sh](../../faults/merging/merge-file-truncates.sh), which fails at 9887434.
