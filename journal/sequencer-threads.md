# What the sequencer's one thread does

## The problem

One thread must decide 40,000 commits a second at the design limit, and still send a heartbeat every 50 ms. If it
stops for 350 ms there is an election.

## Decisions

Each was reasoned, not raced against its alternative.

- **Replaying is a job for another thread**, which owns the state meanwhile. A deposed leader replays up to a snapshot
  interval of log, which takes seconds. On the Raft thread, that would remove its vote just when the group has lost one.
  Followers use the same path, so restart, deposal and a snapshot from the leader are one piece of code.
- **One write at a time, and the next takes whatever has gathered.** A change of the commit index alone is not written.
- **Encoding a batch stays on the thread**, because the ledger goes on changing what the batch points to. Decoding calls,
  encoding replies and Raft messages, and syncing do not.
- **Followers' Raft is never ticked.** The library draws its election jitter from a global source, which a seed cannot
  replay. Our own timer calls `ForgetLeader` and `Campaign`. It counts ticks and skips missed ones, so a starved process
  does not blame the leader.
- **A snapshot becomes the base only when the stores are past it.** The first plan trimmed below the lesser of the two. But
  a follower that is sent the snapshot never has the entries before it, so one sequencer could hold the only copy of
  entries that stores still needed.
- **Heartbeats are repeated from another thread during one long step.** The first design missed this: publishing an
  import of 2 million files is one call of 0.3 to 1 s, which would cause an election, and then another at the next leader.

## Measured

`go test ./internal/sequencer -run none -bench Commit -benchtime 400000x` runs three sequencers and 2,000 agents in one
process, over TLS and real syncs, with no stores. Each commit reads 23 keys and creates 3 files. On a shared 32-core
EPYC it gave 48,100 commits/s, with the deciding thread saturated. The ledger took 80% of that thread's time, and Raft,
encoding and the loop the rest. One 32 KiB save took 0.45 ms.

In simulation, commits resumed 441 ms after the leader's death at the median of 50 seeds, and 563 ms at worst.

On real processes, `bench commit-path --concurrency 512` ran for 60 s while the leader was killed with SIGKILL 9 times. Other
work held the machine's load average above 140. Clients saw commits again 0.39 to 0.53 s after each kill (median 0.44 s).
There was no other election, and no other gap over 0.2 s.
