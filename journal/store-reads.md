# Lookups come from memory, and say what the client has

**The problem.** `commit-path` makes 23 lookups for each commit. A Pebble seek takes 10 µs at best, and a small file
needs two: its entry and its body's place.

**What we built.** Each shard caches the current entry of each name, already encoded and with its body's place. Applying
the log writes through it. A read at an older version than the cached one goes to Pebble. One request carries all the
names whose shards share their replicas, with the version of each file that the client has, and an unchanged file costs
two bytes in the reply. `BenchmarkLookup` reads 23 random files of 200,000 with their content in 127 to 151 µs on a busy
machine. About half of that is `pread`, and a quarter is cache misses in the map.

**What failed.**
- Publishing an import empties the cache, since any path may have changed. In the first profile of a real cluster, misses
  took 35% of a store's CPU throughout a 12-second benchmark. Filling the cache at the publication would stall the log for
  as long as that takes. A background pass now reads the rows in order after an import, a start or a rebuild. The stores'
  CPU per commit fell from 1,343 to 926 µs (both at a load average of 100), and lookups from 47% of it to 13%.
- A reply uses no bytes for "you have this already". A name that was never written also encoded to no bytes, so a client
  with a newer version cached saw that file at version 0. The test that reads every old version caught it.

**Not tried.** Keeping bodies in the store's heap, or mapping segments. The page cache already holds them, and a mapped
file turns a disk error into a signal.
