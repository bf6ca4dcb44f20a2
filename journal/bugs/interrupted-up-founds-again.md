# An empty disk founded a second cluster

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** After an interrupted first `up` and a lost disk, a new log began over the old stores, and version 1 had two meanings.
- **Cause.** Every start passed `--bootstrap` until one `up` had seen all nodes serve.
- **Fix.** Each sequencer gets the flag on its first start only, which a file beside the folder's settings records.
- **Test.** [faults/workers/interrupted-up-founds-again.sh](../../faults/operations/interrupted-up-founds-again.sh), which fails at 9887434.

Stores still do not check which log they follow, so a hand-given `--bootstrap` can do the same.
