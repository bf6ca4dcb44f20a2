# Runs from a snapshot aborted for memory

**Who found it.** A tester of the clients and open branches, a model that wrote none of the code.

**How it showed.** Five of eight runs from a snapshot with 100 MB of kept files ended `limit` on a worker of 2 GB.

**Cause.** Each borrowed without waiting, and held its archive in memory for as long as it lived.

**Fix.** The archive is kept on the worker's disk, so the loan lasts only while the snapshot is loaded. A run waits for that as for a sandbox. An attempt that holds reservations waits 30 s at most, since whoever has the memory may be waiting for it.

**Test.** `faults/clients/runs-from-a-snapshot-abort-for-memory.sh`.
