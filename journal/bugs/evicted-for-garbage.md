# A run was evicted to make room for the worker's garbage

On a worker with 1 GiB, `TestATenantThatFillsAWorkerLosesOnlyItsOwnRuns/branches` began to lose the modest tenant's run. The greedy tenant's
branches had grown the worker's heap. The likely cause is that evicting them gave none of that back until Go next collected and released it,
so the worker went on evicting until the modest tenant held the most. The heap itself was not measured.

A worker now collects and releases its heap once the spare part is over a quarter of the free memory.

| three copies at once, on four busy cores | failures |
| --- | --- |
| before [the worker's new cache](../a-fast-mount.md) | 1 of 6 |
| with it and other changes | 3 of 6 |
| and requests of 1 MiB | 5 of 6 |
| and trimming the heap | 0 of 12 |
