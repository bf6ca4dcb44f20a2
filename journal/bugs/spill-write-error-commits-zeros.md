# A worker's write error committed zeros

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** With a worker's disk failing its writeback, a run committed 96 MB of zeros, and every check agreed with them.
- **Cause.** The spill file was never synced or checked, and the hash was taken of what was read back.
- **Fix.** The spill is written in whole blocks of 4 KiB, each with a CRC in memory that every read checks.
- **Test.** [faults/workers/spill-write-error-commits-zeros.sh](../../faults/sandbox/spill-write-error-commits-zeros.sh), which fails at 9887434.

Syncing before the seal would have cost every large run a sync, and missed flipped bits.
