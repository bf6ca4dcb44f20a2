# A small run waited for memory that it did not need

**Who found it.** A tester of the fix for [one run from each tenant](one-run-each-overfills-a-worker.md), a model that wrote none of the code. No release has the bug.

**How it showed.** After a run of 1.2 GB, its tenant's `true` waited for 295 s on a worker of 2 GiB, where another tenant held 450 MB.
On a worker of 1 GiB where two tenants held 300 MB each, a new tenant's `true` had not started after 90 s.

**Cause.** A tenant's only run was taken to be like its last, or else to need 256 MiB. If that was more than its part, it waited for others' runs to end.

**Fix.** After 10 s, a run with another command line is taken to be of unknown size, unless large runs are ending, so that its turn will come. That size is then at most 15% of the memory. It starts if that fits, or is within its part.
So such a run still waits for 10 s. If it is large after all, the run of whoever is furthest past their share is killed, as in 0.4.

**Test.** `limits/small-run-waits-for-a-guess` and its case `new`, `TestOnlyTheSameCommandWaitsLongForItsLastRunsMemory`.
