# A branch's names killed a worker

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Another tenant's run was ended first.
- **Cause.** Names were charged to nobody.
- **Fix.** Past 4 MiB they come from the pool, before a rename makes them.
- **Test.** [faults/workers/branch-names-eat-the-worker.sh](../../faults/sandbox/branch-names-eat-the-worker.sh), which fails at 9887434.
