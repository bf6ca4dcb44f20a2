# Copied files hide a shard's size

- **Who found it.** A tester of the fixes to stores, a model that wrote none of the code.
- **How it showed.** A store was given a shard that did not fit, turned low, deleted it and was given it again, about every 30 s.
- **Cause.** [The sizes of shards](small-store-copies-for-ever.md) count a link as its own few bytes. A store that lacks the link's target must copy all of it.
- **Fix.** None yet: it is open. Counting each link as its target would overstate a shard of many equal files, and so hold back a repair that fits.
- **Test.** `faults/store/copied-files-hide-a-shards-size.sh`, which is expected to fail. It restarts the stores first: without that its control failed too, 35 s after the writes, probably because no scrub had measured them yet.
