# Killed workers left their cgroups

After six hours of tests, an idle machine held 33 GB of unreclaimable slab and 4.7 GB of per-CPU memory. The guess was dying cgroups, network namespaces or mounts. It was none of them.

- `/proc/cgroups` counted 36,893 memory groups, and exactly as many folders existed. The slab held 37,356. So six hours of sandboxes had left next to no dying group.
- Nearly all were groups of tenants and sandboxes, in some 250 workers' trees. Each trial had run under a parent group of its own.
- 31.5 GB was 30 million objects in `kmalloc-1k`, or 820 for each group. That fits the table of shrinkers which every memory group has, at one object for each 64 ids. Each file system takes an id, and the table never shrinks. This was inferred, not traced.

A live worker removes its groups, and systemd and Docker remove a dead one's. Otherwise only the next worker under the same parent did, which a local cluster that was killed may never have.

The launcher outlives its worker by a moment already, to abort its mounts. It now also kills the sandboxes and removes the groups, once the worker's lock on them is free (`TestAKilledWorkerLeavesNoCgroups`).
Groups still wait for the next worker if the launcher is killed too, or if no sandbox was ever made.
