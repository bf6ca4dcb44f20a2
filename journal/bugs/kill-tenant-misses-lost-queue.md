# `kill --tenant` missed a lost worker's queue

- **Found by.** A tester of the sequencers and a run's lifecycle, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The worker came back and ran it.
- **Cause.** It returned under the same incarnation.
- **Fix.** It is fenced, and its queued runs go back to their gateways.
- **Test.** [faults/ledger/kill-tenant-misses-lost-queue.sh](../../faults/ledger/kill-tenant-misses-lost-queue.sh), which fails at 9887434.

The ledger's tests expected it to be taken back, and now expect the fence.
