# Pip stayed cold after its cache was removed

**How it showed.** Once a run had removed `/cache/.pip`, later runs fetched every file each time.

**Cause.** Pip cannot make a folder through a link, and the worker made them only for a new sandbox.

**Fix.** It makes them before each command.

**Test.** `faults/sandbox/downloads-stay-warm.sh` with `purged`, and `TestPipIsWarmAgainAfterItsCacheWasSpoilt`.
