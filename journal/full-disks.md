# A full disk is a slow disk

**Problem.** Backpressure begins when a tenth of a disk is free, but another program can take the rest at once. A sequencer
then exited, so a majority of full disks meant no leader to say why. Only the simulator had filled a disk.

| option | for | against |
| --- | --- | --- |
| exit, and be restarted | no code | a local cluster has no supervisor, and clients see a stall with no reason |
| preallocate the log | appends cannot fail | wastes the rest of each segment, and does nothing for snapshots or Pebble |
| Pebble's `vfs.OnDiskFull` | one call | tries again only once |
| writes wait for room, after using a reserve | every role withstands a slow disk already | a write can hang for as long as the disk is full |

Only the last was built. The reserve is a file with no name, so it is in no copy of the disk and goes with the process.

**What the tests found.** `e2e/disks_test.go` gives each node a 128 MiB tmpfs and fills it under load.

- When all three stores filled together they stopped applying at once, a few commits short of the head, and every read
  of the head failed. It showed in one run of two. A store now applies another 16 MiB.
- A worker took runs whatever its disk. It now refuses them, and the gateway tries another.
- `import` failed on a busy cluster, with no disk at fault: the ledger had forgotten the changes since the version that the
  client compared with. No earlier test imported a folder while runs committed. The gateway now makes that comparison.

A tmpfs fails the write. A file system that reports a full disk only at the sync is a failed sync, and a sequencer exits.
