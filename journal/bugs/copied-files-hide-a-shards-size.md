# Copied files hide a shard's size

- **Who found it.** A tester of the fixes to stores, a model that wrote none of the code.
- **How it showed.** A store was given a shard that did not fit, turned low, deleted it and was given it again, about every 30 s.
- **Cause.** [The sizes of shards](small-store-copies-for-ever.md) counted a link as its own few bytes. A store that lacks the link's target must copy all of it.
- **Fix.** Each shard counts each target once. Counting every link as its target would overstate a shard of many equal files.
- **Cost.** A store is not given a shard that would fit only because it already has the same bytes in another.
- **Test.** `TestAShardsSizeIsThatOfItsCopy` and `faults/store/copied-files-hide-a-shards-size.sh`. The script restarts the stores first: without that its control failed too, 35 s after the writes, probably because no scrub had measured them yet.
