# A failed truncate left its zeros

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** `ftruncate` failed with `ENOSPC`, the agent still saw six bytes, and 70 MB were committed.
- **Cause.** The buffer grew block by block, and kept what it had when a write failed.
- **Fix.** A failed resize or write cuts the buffer back to its former size.
- **Test.** [faults/workers/failed-truncate-commits-zeros.sh](../../faults/sandbox/failed-truncate-commits-zeros.sh), which fails at 9887434.
