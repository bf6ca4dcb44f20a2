# An independent check of the promises

**Problem.** `bench`, `chaos` and the simulation were written alongside the system, and could share its blind spots.
[`audit/`](../audit) was written apart, by a model that wrote none of the system, from the promises, the manual and the
public client. [guarantees.md](../docs/guarantees.md#the-audit) says how to run it.

**The hosts were network namespaces on one machine**, a 32-core virtual one that other work overloaded until the last trial. They shared
its kernel, clock and physical disk. No real machines could be had.

## What was done to the cluster

Five sequencers, four stores, two gateways and three workers, made with `init` and `serve`, with no cgroups and 12
sandboxes on each worker. Each had its own ext4 on a loop device.

| | |
| --- | --- |
| load | 12 shell agents at a time, through the mount and the socket: transfers, read-then-append lists, phantoms, 40-file commits and their readers, imports, bodies over 1 MiB, merged appends and keys, counters, context, mailboxes, reservations, repair, dry run and apply, crashes, kills, time limits, repeated ids, and pairs that drive each other to a sixth attempt. Also 20 tiny runs a second, a snapshot reader tied to each gateway, a watcher, and two tenants of equal weight that offer 20 and 100 runs a second |
| faults | SIGKILL; power loss that drops unsynced writes, on one node or all; pauses; partitions that are whole, one-way or from half of the peers; 5 to 40% packet loss; full disks; empty disks; old copies; garbled, shortened or deleted files |
| overlap | Up to five at once, held for up to 13 s. A quarter of the rounds take out a majority of some role. One disk is lost at a time, sometimes during a blackout |

## Results

Commit `1b3ae01`, two clusters side by side with the fresh seeds 1514 and 1515, run once: **305 faults and 71,143 commits,
with no wrong answer. Promise 4 was missed, so both trials exit 1.** `verify` passed on both, for 36 replicas each.

The faults were 55 power losses, 34 pauses, 29 kills, 96 partitions, 25 of packet loss, 19 full disks, 19 damaged ones,
18 old ones and 10 empty ones. Every promise was checked under all of them, and under the whole load.

| promise | what was checked | result |
| --- | --- | --- |
| 1. Saved once acknowledged | Receipts, the watcher and the final log agree on every version. The final workspace equals the model's. Each node came back, and each replica caught up, within 90 s | held |
| 2. Reads were current | 96,348 values that agents read and 15,712 snapshots equal the model's at their versions. No fork or read was older than a version already known. No losing attempt saw half a commit. Only files with a rule were excused | held |
| 3. One receipt | 96,999 runs each had one receipt, the same when asked again or sent again. Those that did not commit left nothing. Each of 23,080 lost runs was on a worker, or an importing gateway, that had a fault. The longest wait was 108 s, under a flood | held |
| 4. Fair shares | Commits of the steady tenant against the flood, in 7,713 sliding windows, the flood's start and every outage included | **missed in 135 windows, in three episodes; the worst was 62%** |
| 5. Five aborts | 300 runs lost five times, and none a sixth | held |
| 6. Backpressure and partitions | 133,477 refusals each named a quota and a time, went to a tenant over its share, and left no run. With a majority of every role, the longest time without a commit was 3.0 s | held |

**Promise 4 is open.** In two episodes both gateways were down. No new run could arrive, the steady tenant's short queue ran
out, and the flood's long one went on committing. The third came after a blackout, when a window held only the first wave of
commits. On `2cd52b9` a share also fell to 70% with no outage, while a gateway was cut off from a worker that still had the
flood's backlog. The rule was left as it is.

## What earlier trials found

| commit | seed | faults | commits | wrong answers | stalls over 5 s | runs of windows under 80% of a share |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `7e0a9ef` | 2 | 203 | 37,220 | 0 | 1 | 8 |
| `57df61e` | 2 | 130 | 19,631 | 0 | 1 | 1 |
| `57df61e` | 3 | 132 | 25,975 | 0 | 2 | 2 |
| `8297fd0` | 4 | 111 | 24,838 | 0 | 0 | 2 |
| `2cd52b9` | 2, 3, 4 | 395 | 92,406 | 0 | 0 | 7; the worst was 50% |

- **A leader that the gateways could not reach, but that kept its majority, stopped all reads and new runs** until the
  network was mended. Cutting just those two links gave a stall of 16.0 s. With `ca31299`, in which followers pass calls
  on, the same cut gave 1.1 s.
- **A flood that reached a restarted worker first took all its sandboxes**, and the other tenant got 64% of its share.
  `742262d` lets it draw level.
- **Runs that wait for a shard commit in a burst when it returns.** When only the flood's shard was out, the other tenant had
  62% of its share in a window that held the burst. With `2cd52b9` a run keeps its sandbox's slot until it has staged.
- The manual gave the wrong bound for the `sandboxes` quota, and said that `chaos` checks all six promises.

## Does the audit find bugs?

Its unit test plants 21 faults in a record, and each is found. Two bugs were planted in the real binary:

| planted bug | the audit | `verify` |
| --- | --- | --- |
| the log is synced only every 200th time; one blackout | 127 violations of the history, 229 of receipts, 118 of real-time order | failed too |
| a listing is not recorded as a read | 11 agents saw a phantom, and 24 snapshots differed | passed, since it has only the recorded reads |

Builds that never synced the log, or bodies, did not settle after one blackout.

**Wrong guesses.** The stall rule first counted every commit, and so missed the 16 s stall while the flood's backlog
drained; it now leaves the busy tenants out. Random contention never took a run past four aborts, so duels were added.
Both changes made the check stricter. No limit was loosened.

## Is `chaos` as strict as the promises?

Not for promise 4. It judges no window of a fault trial, though the promise says any window, and every shortfall above
happened under a fault.

For promise 5 it was stricter than promised: a holder may be killed to protect a share, and `chaos` failed every such run.
Since `e511950` it accepts that only for a run on the worker that the fault struck, and asks the same of `worker_lost`. That is
looser than before for the first and stricter for the second, and both are at least as strict as the promises. It does not
check that the holder really cost another tenant its share.

`742262d` changed `TestAFloodLeavesOthersTheirShare` to expect 8 slots in place of 6. That is as strict: the count is still
exact, and higher. But 8 is the cap of twice the capacity, so in that first wave a tenant of weight 3 has half of the slots.

## Not covered

- Real machines, real power loss, sectors torn by a device, network delay, clock jumps and slow disks.
- Shares of CPU, unequal weights, and a saturated sequencer or store: the flood saturated sandboxes only.
- Reservations that hold up another tenant, kills for fairness, the read quota, memory limits, and tenants' isolation.
- The `lines` and `changelog` rules, lockfiles, `readers = "tolerate"`, `revert`, git, backups and `retain`.
- A node that never returns, changes of membership, and a trimmed log: every fault was mended within about 15 s.
- Clusters of three sequencers, more than about 100 commits a second, and trials longer than 15 minutes.
