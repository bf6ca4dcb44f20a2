# A few open pagers stopped `log`

- **Who found it.** A tester of the fixes to stores and gateways, a model that wrote none of the code.
- **How it showed.** With four stalled readers of an output of 8 MiB at a gateway of 1 GiB, their tenant's `log` was `unavailable`. No release had this.
- **Cause.** Since [memory is counted](reads-kill-every-gateway.md), `log` and `watch` waited for 4 MiB of the pool for large reads, however small the page.
- **Fix.** If that pool has no room, the page ends at 1 MiB, and counts as a small read.
- **Test.** `faults/load/stalled-readers-stop-the-log.sh`.

The tenant's reads of over 1 MiB were [a separate bug](stalled-readers-stop-large-reads.md).
