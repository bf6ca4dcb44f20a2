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

## The settings of reads

A read goes to one replica. It goes to the next at once if that one fails, and if it is slow, after six times the usual latency (20 to 750 ms). A
read of over 256 KiB waits for 2 s, unless the store falls silent. A replica that lost such a race is asked last. Twice a second it gets a copy of some
read, and it has its turn again once it answers three in a row quickly.

Each process has a retry budget for each store: 100 retries or second copies, and one more for every five requests that
the store serves. When that is spent, a slow read is not doubled for 2 s, and a retry waits for half a second.

A lookup asks as few stores as hold all its names, and says which version of each file the client has already. If the file has only had
deltas since, the reply has the delta and no content.

A store pulls the log when a read is ahead of it, when it has had six reads since its last pull, and otherwise after 50 ms. It lists a directory
from memory if that has had at most 256 names.

A replica that lacks a body when its commit arrives waits 20 ms, and then asks its peers.

**Merged files.** An edit is one row with its splices. Content is put together when it is read, from the last read, a
checkpoint or the body. A checkpoint is written after 256 edits, or one to two per KiB of the file if that is more.
Clients keep recent versions and fetch only the splices that they lack, which a store keeps encoded in memory, up to 4 MiB for each file.
A client that no longer has a file whole reads the rest of it by pages.

| in memory | at most | holds |
| --- | ---: | --- |
| a store's current entries | a sixteenth of its memory, or 512 MiB if that is more | about 4.5M names for each GiB, shared equally among the shards that it holds |
| its filter of run ids | 128 MiB | about 130M receipts, likewise. It says that a run is new without a read. Past that it helps less and less, and at four times as many it is dropped |
| its deferred rows | 128 MiB | usually under 32 MiB |
| Pebble's cache and memtables | 512 MiB | |
| its merged files | 256 MiB | and one that is being read is in memory whole |
| its list of changed paths | about 320 KiB for each shard | the last 8,192 changes, at least |
| a worker's entries, listings and small files | 512 MiB | about 200,000 files of 2 KiB. Merged files have 128 MiB more, and pages of large files 1.4 GiB. All three shrink to fit a fifth of the worker's memory |
