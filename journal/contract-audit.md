# What the libraries and the kernel really promise

**Problem.** Tests pass on what we assume. So the code was read beside the source of etcd raft 3.7.0 (`rawnode.go`,
`raft.go`, `log.go`, `read_only.go`, `storage.go`) and Pebble 2.1.7 (`db.go`, `open.go`, `compaction.go`, `vfs`).
Linux's behaviour after a failed sync was modelled from its known behaviour, and not read in its source.
[The mount, the sandbox and the cgroups](#the-mount-the-sandbox-and-the-cgroups) were read beside the kernel's source.

## Mismatches in storage, fixed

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
| A leader may have been deposed without knowing it, so only a quorum makes an answer current | **Relaxed** for a check that finds no change. It names a version that is committed, and a key unchanged in the leader's longer history is unchanged up to there. Both callers ignore a version below their own, and every commit is validated again |
| Any message may be lost | A new life that holds out for the newest log only drops requests for votes, and puts off its own campaign |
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

## The mount, the sandbox and the cgroups

These were read beside Linux 6.12's `fs/fuse`, parts of its `kernel/cgroup`, `mm` and `ipc`, and its cgroup guides; mainline's
`fs/fuse/notify.c` and futex patches; go-fuse 2.12.1; and systemd 252's manual and change log. The rows on namespaces and
seccomp that name no test rest mostly on known behaviour. Overlayfs is not used. [install.md](../docs/install.md#kernels-it-has-run-on) lists the kernels on which tests ran.

### Mismatches, fixed

| what we assumed | what is so | fix | test, and what it showed before |
| --- | --- | --- | --- |
| A process that has been waited for has written its mapped pages | 6.12 only queues the writes, and unmounting drops them. 7.3 may free the process's memory later still. **A run could commit without them** | `Mount.Close` has each file's pages written, and empties the queue. Only then may init unmount | `TestMappingThatOutlivesItsDescriptorReachesTheBranch`: 3.0 of 4.2 MB arrived on 6.12, and at times nothing on 7.3 |
| A program hears of a write that fails | Not of a mapped page's, unless it syncs or closes afterwards | That failure ends the run | `TestMappingThatCannotBeSavedFailsTheBranch`: it exited 0 |
| An invalidation resets a file's size | It only marks it stale, and `sendfile`, `splice` and appends do not ask again | Storing the last byte raises it | `TestOpenFilesFollowTypedChangesOfSize`: `sendfile` stopped at the old end |
| A misplaced append's pages can be dropped after the reply | The writer can read them first | The reply waits for the drop | The same: 61 to 161 of 200 reads were wrong |
| A size and its pages change together | A reply with the new size can overtake the invalidation, and the old last page is padded with zeros | That reply waits for the drop too. This left a rare race, which [pausing](pausing-a-sandbox.md) ended | The same: 14 to 61 reads had zeros during 800 appends |
| A command's memory is free when it ends | An IPC namespace is freed by a kernel thread, later | A sandbox that still holds a sixteenth of its limit is not pooled | `TestSharedMemoryDoesNotCountAgainstTheNextCommand`: the next command was killed |
| The machine's memory and process ids are the worker's | A container's or unit's limits cover the worker and its sandboxes together | The sandboxes' part is taken from the lowest limit above | `TestSandboxesLeaveRoomUnderAnOuterLimit` |
| Scaling weights down for good loses nothing | After one very large weight, small ones stayed at the kernel's floor | The scale follows the current largest | `TestRealGroups`: weights 1 and 3 were equal |
| The worker can always list a build cache | Not if it is not root, and an agent has changed the folder's mode. The cache then had no bound | It resets the mode first | Found by reading |
| A program starts with default signal actions | Go leaves `SIGINT` and `SIGHUP` ignored if the worker inherited that | Init resets them all | Found by reading |
| `Restart=always` always restarts | systemd gives up after five starts in ten seconds | `StartLimitIntervalSec=0` | By hand: the old unit stayed `failed` |
| `%d` names the credentials' folder | Only from systemd 251, and distributions with a new enough kernel have older ones | `${CREDENTIALS_DIRECTORY}`, from 247 | By hand, on 252 only |

**Wrong guesses.** The test for mapped pages first passed on 7.3 and failed on 6.12, so the loss was put down to older kernels'
queued writes. Emptying the queue made it fail more often on 7.3, where a trace showed that no write had been sent at all.
The likely cause is that a process with threads keeps its memory until its futex table has been resized. Anything that holds a
reference to the memory would do the same. The older test had passed because Python keeps a descriptor open, and closing one waits.

Storing no bytes at the new end looked like the way to raise a size. The kernel ignores an empty store.

The fixes for sizes, and the way that mapped pages are written, have since been replaced: see package `pause`.

### Left as they are, and documented

| what is so | why it stays |
| --- | --- |
| `oom_kill` counts kills by any limit, so a run can end with `memory_limit` because others filled the worker. | Reserving each run's limit would leave most memory idle. The receipt names both causes |
| Version 1 does not charge TCP buffers to a group | Its setting for that is deprecated |
| Version 2's weights are whole numbers up to 10,000 | Only weights under a thousandth of the largest are blurred much |

Also so, and judged harmless: `RWF_NOAPPEND` is not passed to the mount, so such a write appends; pages that the worker pushes
are charged to the worker, and can be reclaimed; a run's own CPU time, unlike its tenant's, misses children that nobody waited for.
One gap is known and untested: a `SIGKILL` for the whole unit also kills the launcher, which then cannot free a worker that hangs in
an invalidation.

### Checked, and as assumed

| FUSE | why it holds |
| --- | --- |
| A lookup in flight cannot outlive the invalidation of its name | Dropping an entry takes the directory's lock, which lookups and listings share |
| Nor can attributes or a read | An invalidation raises the inode's version, so older replies are ignored, and it waits for locked pages |
| A placeholder cannot be passed, or overwrite true attributes | A timeout of 0 has always expired, and a late listing fails the same version check |
| A push cannot wait for a locked page | With `default_permissions`, an open needs fresh attributes, and the push comes before they are sent |
| A cached listing is dropped when it changes | `OPENDIR` is refused, so the kernel caches. It starts again if a page is gone, or the directory's time or version has changed |
| Cached link targets are dropped | They are pages like any other |
| Every look is recorded again after a restart | Tried for listings, files, directories and misses |
| `write`, `truncate` and `O_TRUNC` reach the branch before they return | Neither the write-back cache nor atomic truncation is negotiated |
| `close` and `fsync` wait for mapped pages, though both are refused | The kernel waits before it would send them |
| A killed process's request is whole or absent | One that the worker has read is waited out, and any other is withdrawn |
| Notifications fail only if there is nothing to drop | Or for a name longer than a workspace allows, or a small allocation's failure |

| namespaces and seccomp | why it holds |
| --- | --- |
| One `kill(-1)` ends a command | It holds the lock that `fork` needs |
| A program with init's user id cannot signal, trace or renice it | Process 1 has no handlers, is not dumpable, and has capabilities that the program lacks |
| Read-only mounts stay so | They are locked in a nested user namespace, and the calls are filtered |
| The filter cannot be passed by another ABI, or by an argument's high half | The architecture is checked, x32's numbers are above the newest call, and the kernel truncates those arguments too |
| Init's password does not reach a program | `exec` clears the registers, and reading init or a filter needs `ptrace` |
| The process rlimit counts one sandbox | From 5.14 it is counted for each user namespace. `TestProcessesAreLimited` |

| cgroups and systemd | why it holds |
| --- | --- |
| Version 2's rule against processes in inner groups | The worker moves to a leaf, and no other inner group is joined |
| Delegation | On 6.1 with systemd 252, a cluster under the packaged units committed runs, enforced the memory limit for a program and for scratch files, and got over `daemon-reload`, `kill -9`, a restart and a fork bomb under `TasksMax`. Stopping it left no group |
| A kill for memory is seen when the command ends | It is counted before the signal is sent |
| Swap does not lift the limit | Version 1 bounds memory and swap together, and version 2 swap alone |
| Limits and weights are in range | `pids.max` takes up to 2²², `cpu.weight` 1 to 10,000, and `cpu.shares` is clamped to 2 to 262,144 |
| A tenant's CPU includes sandboxes that are gone | Both versions add it to every group above |
| A group's list of threads is current | Version 1 builds it again for each `open` |

`systemd-analyze verify` passes both units. `pip install` of `python/` works in a new virtual environment with Python 3.11 and
setuptools 66, and with 3.10 and 79. Both used local copies of setuptools, and no package index.

## On a real cgroup v2

Memory sharing, eviction and throttling were written on a machine with version 1, with plain files standing in for version 2.
They were then run in QEMU 7.2 with software emulation, under systemd 252. Writes to `memory.max` and `memory.high` were read in the kernel's patches.
The other causes rest on what the guest showed, and on known behaviour.

| what we assumed | what is so | fix | test, and what it showed before |
| --- | --- | --- | --- |
| Root, or a delegated group, gives `up` cgroups | A group with a process in it gives its children no controllers, and the nodes shared one. **No local cluster had cgroups**, though in a delegated group `doctor` said that it would | `cgroup.WorkerPrefix` | `TestAClusterStartedFromALoginSessionHasCgroups`: a run wrote 200 MiB under a limit of 128, and committed |
| A limit under what a group holds is refused | Only by version 1. Version 2 kills until it fits, and no kill frees a scratch file | `memory.high` first, and `memory.max` only once it fits | `TestALimitUnderWhatATenantHoldsKillsNobody`: the process was killed |
| `slab_reclaimable` can be dropped | Not names on a tmpfs, and a hard link is little else. With four runs making links it reached 348 of 641 MiB | It counts as held, as under version 1 | `TestWhatTheKernelCannotDropIsHeld`: 8.3 of over 16.8 MB were seen |
| Joining a group is cheap | A write to `cgroup.procs` took 17 to 25 ms on 6.1. It waits for an RCU grace period, under a lock that every fork needs | `CLONE_INTO_CGROUP`, unless a filter refuses `clone3` | `TestInitIsBornInItsGroup`. An emulated sandbox took 53 and 57 ms before, and 33 and 32 after |
| A test that skips had no means to run | Tests asked `doctor`, which runs the code under test. The end-to-end test of memory also skipped on every version 2 | Package `hosttest` asks the machine | With a bug planted in making sandboxes and one in making groups, 30 tests skipped. Now 28 fail |

For `up`, moving the shell and its neighbours into a leaf would need no systemd, but they are not ours to move, and a session's group is not delegated.

**As assumed.** Under the packaged units, with `MemoryMax=1G` and swap, on 6.1 and 6.12: a run of 250 MiB outlived another tenant's floods
of processes, scratch files, build cache and hard links, and a new run committed during each. On 6.12 the kernel killed nothing, and
weights of 1 and 3 got CPU in the ratios 3.0 and 2.7 over 10 s each.

**Not shown: the bound on fair shares.** `bench noisy-tenant --variant cpu --duration 40s --scale 0.002` ran on 6.1 with the whole cluster on
three emulated cores. Runs waited about a second to start, and a window's share was about 22 commits. It passed once under each version, so the
guest cannot judge the bound, though commits were mostly lower under version 2. That needs real machines.

| cgroups | the worst tenant's worst window of commits, in % of its share | of CPU |
| --- | --- | --- |
| version 2, six runs | 65, 71, 73, 81, 73, 74 | 80, 87, 81, 87, 85, 87 |
| version 1, five runs | 83, 86, 75, 85, 72 | 77, 82, 79, 74, 73 |

**A wrong guess.** `bench noisy-tenant --variant cpu` froze the 6.1 guest three times, which looked like a throttled program holding a
kernel lock. On 6.12 it was an `int3` oops in the scheduler, during the worker's write to `cpu.max`. A machine's first quota, and the
end of its last, patch the scheduler's code, and this QEMU seems to run the stale code. With one other quota in place throughout, it did not freeze.

## What changed after eb55a06

The earlier reading stopped at Linux 6.12, and the tests run on 7.3. The three faults that this one found are all in the kernels between.

### Mismatches, fixed

| what we assumed | what is so, and the source | fix | test, and what it showed before |
| --- | --- | --- | --- |
| `syncfs` writes every mapped page | Since 76f9377cd2ab (7.0, and taken by stable kernels), `sync_inodes_sb` in `fs/fs-writeback.c` only wakes the flusher for FUSE. What is left is a pass in which `fuse_writepages` skips each file while the connection is congested, which was at 12 requests. **A submission lost writes** | It is repeated until it brings no page, after 16 tries with programs paused | `TestWritesToManyMappingsAreAllSubmitted` failed 20 times in 20: at worst 12 of 400 files arrived, and 1 of 3 large ones |
| Invalidating a name drops a cached miss, and waits for a lookup in flight | Neither, from 6.19 until 6e1b235627bb, which 7.1's stable series took (`fuse_reverse_inval_entry`, in the patches that reverted c9ba789dad15). A typed call's new file would stay missing. Worse, the root's misses would survive the sweep, so **the sandbox's next run could commit on a miss that nobody recorded** | Each sandbox tries to drop one miss. If it cannot, no miss is cached and every change pauses | `TestAKernelThatCannotForgetAMissIsToldOfNone`, against a stand-in. No such kernel was run. With the trial made to fail on 7.3, the mount's tests passed, but for two that expect a change without a pause |
| Lowering `memory.high` drops a tenant's caches before the write returns | Not if the file is non-blocking (`memory_high_write` in `mm/memcontrol.c`, there by 6.18), and Go's `os.OpenFile` makes it so (`newFile`). A tenant's hard limit then waited until it had shrunk by itself | The file is opened with `open` | `TestWritesToAGroupBlock`, of the flag only: no such kernel was run under version 2 |

Raising the threshold of congestion alone would not do for the first: `process_init_limits` caps it by the machine's memory for a worker that is not root.
Going by the kernel's version would not do for the second, since distributions carry both the fault and its fix under other numbers.

### Checked, and as assumed

| point | source | why it holds |
| --- | --- | --- |
| A held-back or repeated acknowledgement of a leaving voter is harmless | raft 3.7.0, `stepLeader` | `Match` only rises, and commits count only `Match`. A repeat marks the voter active, which can delay stepping down, but confirms no read: `read_only.go` counts only heartbeats |
| A flush covers every batch before it | Pebble 2.1.7, `AsyncFlush` | It waits for the newest memtable. Links and deltas add no other way to delete a segment or a base |
| `Iterator.Value` hides an error, and `seekCommitted` uses it | Pebble 2.1.7, `iterator.go` and `options.go` | Only a value that is stored apart can fail, and separation is off |
| The root's cached listing does not outlive a sweep, even if it was partial | `fs/fuse/readdir.c` | Its first page is gone, and is made again only once the cache has been reset |
| Counting threads by netlink works, and only under cgroup v1 | `cgroupstats_build` | It refuses any other file system. It leaves out a killable sleep, which `/proc` shows as `D`, so such a run counts as idle |
| Receiving a held `fallocate` does not block after `poll` has shown one | `kernel/seccomp.c`, `recv_wait_event` | The count of requests is not lowered when a call is interrupted |

### Left as they are

- `seccomp_notify_poll` returns `EPOLLERR` if a signal comes while it waits for its lock. The worker would then leave a `fallocate` held, until the next one or the run's time limit.
  It did not happen in 2.4 million calls under a storm of signals.
- After a failed sync and a restart, a scrub can take a piece that is only in the kernel's cache for the target of links. That widens the case under [our own files](#our-own-files), and is still damage to one replica.
