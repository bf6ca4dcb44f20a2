# `fallocate` hung for good

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It took sixteen threads a few seconds.
- **Cause.** An error from polling the listener ended its reader.
- **Fix.** The reader goes on while the listener is open.
- **Test.** [faults/workers/fallocate-hangs.sh](../../faults/sandbox/fallocate-hangs.sh), which fails at 9887434.
