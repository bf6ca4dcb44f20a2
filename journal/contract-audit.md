# What the libraries and the kernel really promise

**Problem.** Tests pass on what we assume. So the code was read beside the source of etcd raft 3.7.0 (`rawnode.go`,
`raft.go`, `log.go`, `read_only.go`, `storage.go`) and Pebble 2.1.7 (`db.go`, `open.go`, `compaction.go`, `vfs`).
Linux's behaviour after a failed sync was modelled from its known behaviour, and not read in its source.

## Mismatches, fixed

| what we assumed | what is so | fix | test |
| --- | --- | --- | --- |
| Syncing the log at a start makes whatever is readable durable | After a failed sync Linux keeps the pages readable and counts them as written. The restarted sequencer would acknowledge entries that a power loss then takes | The last group is written again before the sync | `TestWhatAFailedSyncLeftReadableIsDurableOnceOpened`, which fails without it |
| A node's folder exists | Nothing synced its name in its parent. Pebble syncs only up to the first folder that was there | `disk.MakeDir` | `TestANewFolderSurvivesPowerLoss` |
| A store gets over a full disk | Pebble treats a failed write of its manifest as fatal, and repeats a failed flush with no pause | Writes wait for room, in `disk.Patient` | `TestDisksStayFullThroughACrash` |

## Raft

| its contract | how it is kept |
| --- | --- |
| Storage messages are handled in order, and responses wait for the sync | One write runs at a time. Responses queue behind it, even those that need no write of their own |
| Entries, hard state and snapshot are saved together; a start panics if the commit index is past the log | One group holds them, and counts only with its closing record |
| The commit index is durable before responses | **Relaxed.** A new commit index alone is not synced, as `MustSync` allows. It matters for changes of membership, and the append that brings a second change also brings the commit of the first |
| `Term` answers for `FirstIndex() - 1` | `FirstIndex` leaves out the oldest entry |
| The caller owns the slice from `Entries`, which may be short | It is new each time. Raft joins unstable entries only to a whole stable range |
| Stable entries past the unstable offset may be overwritten while Raft reads | It reads only under that offset, and ignores a storage response from an earlier term |
| Only stable entries are applied, and none while a snapshot is pending | Applying is synchronous, so nothing is in hand when a snapshot arrives |
| A receiver refuses a snapshot that does not list it | It is added as a learner |
| Every snapshot is reported, or the follower stays paused | One that is dropped during a transfer is covered by that transfer's report |
| `ApplyConfChange` may commit at once under the new quorum | Each step of `forgetProgress` needs a majority of the real voters |
| `ReadIndex` is confirmed by a counter in heartbeats that starts again each term | A repeated heartbeat has an old count, so confirms nothing new. Tickets only grow, and a flight dies with its term |
| A follower that is never ticked stays in its leader's lease | `ForgetLeader` ends it |
| An id is never used again | **Not kept.** A name that returns is a member with an old disk, which the rejoin rule covers |

If a committed entry that is not yet applied, and not among the cached 64 MiB, fails its checksum, Raft panics instead of
letting the node stop with an error. The next start sets the log aside either way, so this was left.

## Pebble with no write-ahead log

| question | answer |
| --- | --- |
| What does `Flush` make durable? | Everything committed before it: it waits for the newest memtable, and tables, their folder and the manifest are synced in that order |
| Can a crash split a batch, or keep a later one without an earlier? | No. A batch lies in one memtable or is a queue entry of its own, and a flush takes a prefix of the queue in one manifest edit |
| Does `Close` flush? | No. The store calls `Sync` first |
| Does `Flush` return a disk's error? | No, it waits. The durable index then stands still, which is right |
| Ingestion | Not used |

**A wrong guess.** `Open` has no call that syncs the manifest, and it deletes the tables that the manifest's last edit
replaced. That looked like a way to lose them, and a fix was written. Its test passed without it: even with the log off,
`Open` replays an empty log file, flushes, and so writes a new manifest. The fix went, and
`TestWhatARestartCallsDurableSurvivesPowerLoss` stays in case Pebble changes.

## Our own files

The log's files are synced, renamed, and their folder synced, before anything refers to them. Segments are deleted oldest
first with a sync of the folder after each. A store's segment has its name synced before its first piece, is left after any
error, and is deleted only after a flush.

A piece whose sync failed was never acknowledged, but a restart can read it from the cache and use it for a commit. If the
page is then lost, that is a damaged body on one replica, which its checksum finds. Writing every recent piece again at
each start was judged not worth that.
