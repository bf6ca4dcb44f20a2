# A moved branch's scratch stayed on the stores

**Who found it.** A tester of features in combination, a model that wrote none of the code.

**How it showed.** A secret saved in `$HOME` was on the stores' disks after the run had ended.

**Cause.** A move stored an ordinary snapshot, which nothing dropped.

**Fix.** A move stores nothing: see [the hand-over](../handing-over-a-branch.md). What a worker of 0.4 has stored stays until `retain` passes it.

**Test.** `faults/crossings/moved-scratch-stays-on-the-stores.sh`.
