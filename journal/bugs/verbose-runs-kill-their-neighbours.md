# Runs' output got their neighbours killed

**Who found it.** A tester of behaviour under load, a model that wrote none of the code.

**How it showed.** 192 runs each printed 8 MB on a worker of 2 GiB. Another tenant's run was killed for memory, or the worker was.

**Cause.** Output stayed in the worker's heap, uncounted, and was copied to be staged. Input was bounded only for each tenant, whatever the worker's size.

**Fix.** Output goes to a spill file in batches of 256 KiB, and is followed and staged from there. A batch that the disk refuses is borrowed from the tenant's share of memory. If that refuses too, or the disk damages it, a notice takes its place.
A run keeps one batch in memory, and its last MiB once it has passed the limit. All runs' input shares an eighth of the worker's memory.

That was not enough: the runs ended together, each read 8 MiB back to stage it, and the worker reached 1.2 GB. So a worker now has about 48 large requests on their way to the stores, and one for each tenant and store besides.

**Test.** `load/verbose-runs-kill-their-neighbours`, `TestLongOutputLeavesMemoryOrIsPaidFor`, `TestTenantsShareTheRoomForInput`.
