# A sandbox that failed spoilt its volume for every later one

**How it showed.** After a run with too little memory for its sandbox, or a kill while a check's sandbox was being made, every tenant's runs on that worker were aborted with `mount /tmp: invalid argument`, until a restart.

**Cause.** Init had attached the volume's mount before it failed. The worker closed its own copy only after a success, so the volume became a spare with a mount that the kernel will not attach again.

**Fix.** A volume becomes a spare only if its sandbox was made whole. The rule is in `tempdisk.Folders.Release`, which every path ends in. Handing the volume over after a failure too would keep it, but each new way out of `create` would have to remember that.

**The whole kind.** Each step of making, starting and cleaning a sandbox was read for state that outlives it. That found three more, which have no test:

- A launcher whose own start failed gave that error to every later sandbox. It now tries again for each.
- A spare volume was passed on though the disk had refused its writes while it waited, which killed the next run. It is now checked when it is taken. An idle sandbox's volume is not, since that would cost every run two reads.
- The sandbox of a check that was killed while it waited stayed idle for ten minutes, with a cache that no command can use. It now goes at the next sweep.

**Test.** `TestASandboxThatFailsHarmsNoLaterOne` injects eight kinds of failure at seeded points: among them it kills init at a chosen system call, and leaves the worker a chosen number of descriptors. After each, two tenants must get clean sandboxes, and in the end no descriptor may be left open. Four of the kinds fail without the fix. `faults/sandbox/failed-sandbox-spoils-its-volume.sh` shows it from outside.
