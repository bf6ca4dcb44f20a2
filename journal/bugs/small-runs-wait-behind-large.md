# Small runs wait behind their tenant's large ones

- **Found by.** A tester of the [workers' queues](../a-queue-for-each-resource.md), a model that wrote none of the code.
- **How it showed.** Each row is one trial on a busy machine, with one worker, four cores and 3 GB.

  | a one-line run, sent after | it took | in 0.3 |
  | --- | ---: | ---: |
  | five runs that spin | 2.0 s | 0.1 s |
  | ten | 40 s | 0.1 s |
  | three that spin in four processes each | 23 s | 0.1 s |
  | 14 of 150 MB that wait for its messages | not started in 50 s | 0.4 s |

- **Cause.** A tenant's runs start in order, and each is expected to be like the others. The queue for CPU grows by a thread for each 2 s of its youngest run's age.
  Every start makes that age zero, so the nth extra thread waits 2n seconds. For memory, a run claims the mean of its tenant's sandboxes.
- **Not fixed.** A worker cannot tell a short run from the next of a heavy batch. Starting one every few seconds regardless would let the whole batch in, and bring back the kills for time and memory that the queues ended.
  Two ways are untried: a caller marks a run as small, or the newest run gets a short trial that ends once it computes or grows.
- **Test.** `TestKnownAShortRunWaitsBehindItsTenantsComputingRuns` and `TestKnownOneLargeSleeperKeepsOutItsTenantsSmallRuns`.
