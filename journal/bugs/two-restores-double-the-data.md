# Two restores at once doubled the data

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Both said that they had restored.
- **Cause.** Each looked at the head once.
- **Fix.** The first commit of a restore reads and writes the key of the origins, from version 0.
- **Test.** [faults/workers/two-restores-double-the-data.sh](../../faults/backups/two-restores-double-the-data.sh), which fails at 9887434.
