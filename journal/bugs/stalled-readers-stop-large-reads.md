# Open pagers stopped their tenant's large reads

- **Who found it.** It was a lead from reading, which the model that fixed it then showed on real processes.
- **How it showed.** With two stalled readers of 8 MB of output at a gateway of 512 MiB, a third reader was `unavailable` until it gave up.
- **Cause.** An answer kept its memory until its client had read it.
- **Fix.** An answer is broken off if its client has not taken 64 KiB in 5 s, and another call of its tenant has meanwhile lacked room in the same pool. A plain deadline would also have cut off a pager that is in nobody's way.
- **Test.** `faults/load/stalled-readers-stop-large-reads.sh`, and `TestAStalledStreamGivesWayOnlyToItsOwnTenant`.

Doing the same for a transfer's 16 MiB was tried and undone. That limit refuses at once and names its quota, and the command line does not wait out such a refusal. So a slow `cat` that was broken off could have failed as it resumed.
