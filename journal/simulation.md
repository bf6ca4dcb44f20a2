# What the simulation runs, and what it found

## The choice

| option | verdict |
| --- | --- |
| The whole processes under `testing/synctest` | It fakes the clock, but not the order of goroutines or of a `select`, so a failure would not replay. Not built. |
| A model of each role | Fast, and would find no bug in the real code. Not built. |
| The real cores, with small stand-ins for the loops around them | Chosen. Blocking code (the lifecycle, the branch, the agent) runs as coroutines from `iter.Pull`. |

The cost is that the stand-ins repeat some logic of `link`, `store` and `snapshot`, and test none of it. The last is [superseded](simulating-more.md): the real store client now runs.

Two things in Pebble would have broken replay. Its partial crash draws random numbers in map order, so the simulated disk
tears files itself. Its compactions run in the background, so random faults leave its folder alone.

Each seed draws only a few kinds of fault and of run, so that rare combinations repeat. The test counts rare paths and
fails if one is never reached. That showed that no run reached its sixth attempt in 600 seeds, even with agents that chase
changing pointers. It took agents that lock a fresh pair of files in opposite orders, and a policy that reserves late
in a quarter of the seeds.

## What it found

The first 300 seeds of the first workload found only mistakes in the simulator. The first run of 10,000, at `56ecaba`, had four failures from two bugs.

- **Seed 988: acknowledged bodies were lost.** A store takes on a shard, syncs staged bodies, and loses power before its
  rows are flushed, so it forgets that it holds the shard. If no leader tells it again within four seconds, it discards
  the bodies as belonging to no shard of its own. After a power loss everywhere, that happened on a majority. The store now
  keeps such bodies.
- **Seeds 2909, 5285 and 7725: a removed sequencer was waited for, for ever.** A new commit index alone was not written to
  disk. On a quiet log, a power loss just after a removal brought the old group of four back, in which a restarted voter needs
  all three others. A change of membership is now synced at once, and reported only then.

Both were fixed in the system, and both have tests of their own, since any change to the code gives a seed another
story. Seeds 0 to 11,999 then passed at `46bcef0`.

## What it missed

It missed [four faults](what-outlives-its-time.md). Only one store in a seed ever lost data, and only by restarting. No commit was parked for long. No
message came more than 3 s late, gateways never failed, nothing was refused, and the group never shrank below three.

Random faults alone were not going to do: one of the faults needs five steps in order, over a minute. So a third of the seeds now follow a story,
with the random faults around it. Three things kept the first stories from working, and only the planted bugs showed that.

- Late copies ignored partitions, so a silenced store's heartbeats kept arriving and its shards never moved.
- Each new leader waits 30 s afresh for a silent store, so stories often need a quiet stretch.
- A copy that stalled on its second page seldom showed, probably because the first holds rows of history, which the checker does not read. It now mostly stalls on its last.

When they were written, each of the twelve planted bugs was caught within 13 tries of its story. A planted bug only imitates a missing fix, so two fixes were
also taken out of the real code. Without the check in a copy, 4 of that story's first 20 seeds failed; without the rules for removing a voter, 10 of 20.

With the stories, seeds 0 to 9,999 broke no promise at `eb7f7a9`: 95 simulated hours, 579,994 commits and 14,315 sixth attempts. One ended early, on a race in the simulated disk.
That took 16 minutes on 6 threads of a busy AMD EPYC.

## Admission, pacing and yielding

Workers started every run at once, so nothing queued, and the leader never paced a commit or had a holder yield. They now run the real admission behind the
real meter, and count every run as needing a sandbox, since it would take 50,000 inline runs to fill one.

A first flood, of runs of 1 s that read the bystander's files before thinking, was never paced. A stock is wanted only by long runs with a small share, and a run that has lost
and reserved is never held. With runs of 3 s that read last, the 26 seeds with a flood among the first 300 gave:

| | real code | with shares turned off |
| --- | ---: | ---: |
| commits paced | 336 | 0 |
| of the held commits, gone stale | 11 | 0 |
| landed under another leader | 6 | 0 |
| holders that yielded to another tenant | 139 | 0 |

With the second validation of a held commit taken out of the ledger, 4 of those seeds failed, each for a stale read. Killing a holder for `fairness` is not counted.

## The stories

A story lines up faults that chance would not, while the random ones go on. The seed's remainder by 24 picks it.

| remainder | story |
| ---: | --- |
| 0, 1, 2 | Commits are parked with their bodies on two replicas. One of those rots, sets its data aside, or has the shard move away and back. Once it has healed, the other loses its disk |
| 3 | A new store is cut off in the middle of a copy until the shard is taken away, and is then given it again |
| 4 | A voter is removed while another hears nothing from the leader, which then loses its disk |
| 5 | The operator gives orders and undoes them, while calls come late |
| 6, 7 | Under load, power fails everywhere; or the only other copy of the log's end is replaced by an old disk |
| 8 | Power fails in an 800-file commit, at each step in turn |
| 9 | A worker is paused until its runs have started again elsewhere, and then races the new attempts |
| 10, 11, 21 to 23 | One tenant floods small workers for 20 s, with long runs whose commits are paced, or with runs that reserve a bystander's files. The leader is killed meanwhile |
| 12 | One zone of three is lost under load. Its stores never return, and every shard must get three replicas again |
| 13 | Runs take snapshots, and others start from those and race them. Some are queued. Some are open branches that move between workers, at random or on SIGTERM |
| 14 | Campaigns grow, and are paused, cancelled, retried and backed up. Their gateway is paused until another schedules them, and then returns. A tenth of the other seeds have campaigns too |
| 15, 18 | Tools race in one small tree, with searches, checks and each way of going on after a conflict |
| 16 | The same, while the workers have two sandboxes each and reach no replica of one shard |
| 17 | A burst of tools [takes turns](the-train.md) at a required check, or is checked ahead. Some fail, hang or are killed. The leader or a worker is lost, and the policy or the tenant's settings change |

## The planted bugs

Each is planted from the simulator's side of the real code's ports, and must be caught for its own reason.

| bug | how it is planted | how it shows |
| --- | --- | --- |
| acknowledging before the sync | each sync of the log takes effect at the next write | the log forks after a power loss |
| reading past a replica's position | a store that is behind answers with what it has | a read is not the replay's |
| ignoring listings | listings are dropped from a commit's reads | a run saw a state that was not current |
| landing a snapshot without validating its marker | the family's marker is dropped from a commit's reads | a snapshot's effects land twice |
| an unfenced worker | it has an ended run accepted again, and commits | a second receipt |
| a lost worker that commits a restarted run | it submits in the new attempt's name | an attempt other than the latest commits |
| voting straight after a restore | the operator's override is on at every start | the log forks |
| applying an operator's call late | gateways leave the fence off | an order takes effect after its answer |
| applying a first heartbeat late | it displaces whoever has the name | a name goes back to an earlier incarnation |
| proofs that outlive damage, setting data aside, or a move | the store keeps its incarnation through that | no store has a committed body |
| a copy that outlives a drop | it goes on from its page | a replica lacks files or receipts |
| removing a voter before the others have caught up | the leaver's answers count for one that stays | the log forks |
| screening at a position that the index has not reached | the position is raised by up to seven changes | a run saw a state that was not current |
| a scheduler that does not read its token | it is given the one that it last saw | an acknowledged run gets no receipt |
| taking a live run for one that has landed | a new scheduler is told so | a campaign's status is not that of its receipts |
| backing up only the outcomes that were saved | every receipt looks newer than the backup | a run that had landed would start again |
| trusting a snapshot's reads | they are dropped from the question to the leader | a run saw a state that was not current |
| a cache that is not told of changes | stores leave the paths out of their replies | the same |
| ignoring searches | they are dropped from a commit | a tool did not land what it does alone |
| ignoring a check's reads | one file is dropped from a commit's reads | a check did not pass on what landed |
| a move without the work that was set aside | it is taken out of the parcel | a closed branch did not keep its changes |

## Every fault and check

[The package's comment](../internal/check/sim/doc.go) has the outline.

| real code | replaced by the simulator |
| --- | --- |
| sequencer core with its screening, sealing and indexing as steps that lag; Raft, the rejoin rule, the log's files | sockets, TLS and the transport of calls |
| ledger: validation, merged edits, reservations, leases, fences, shard moves, imports; a node's registration | a node's timers and search for the leader |
| store replica on Pebble: apply, read, stage, rebuild, collect, scrub | the store's loops |
| the stores' client, with its caches, hedging and staging; searches | connections to the stores |
| admission and its meter, run lifecycle, branch, merge rules, checks, repairs, refresh, snapshots, scripted agent | sandboxes, the kernel's side of the mount, and CPU |
| the gateway's loop for a run and a refusal (`dispatch`); the durable queue | its quotas, placement, notices of stale reads, imports and handlers for operators; the client library |

A seed's stores may share hosts or zones. It has 2 gateways, 4 to 256 sandboxes a worker, and 1 to 12 shards. Some agents repair or refresh, and the rest run again.
A *tool* stands for a program in a sandbox: it makes the mount's calls, searches, and may have checks.

| faults | |
| --- | --- |
| process | kill, once or in a loop; a pause of up to 45 s, a planned restart of the leader, SIGTERM to a worker, a clock jump of up to an hour |
| power | on one node, on all at once, or in the middle of a write; unsynced sectors survive at random |
| network | partitions, one-way ones too; loss; duplicates; delay of up to 3 s, which reorders; in half the seeds, calls of every kind that arrive, or arrive again, up to 45 s late |
| disk | slow, hung under a store, full, a failed sync; a flipped bit, a cut or deleted file; empty; an old copy; bits that rot under a running store; a store that sets its data aside |
| operator | pausing and resuming a tenant, changing the history kept, killing a run or a tenant, each through gateways that may fail |
| membership | the loss of a zone; a store added and another drained; a sequencer added and another removed |
| an 800-file commit | power fails at one of six steps from staging to the receipt: where the step is, elsewhere, or everywhere |

Synced data is lost on one sequencer in a seed, and on one store at a time, any number of times. Another store's turn comes only once
the last has healed and every replica has caught up.

Pebble compacts in the background, so
its files get only the faults that do not depend on their layout: losing what was not synced, and losing everything.

| when | check |
| --- | --- |
| after every event | no two sequencers, or lives of one, commit different entries; no run gets two receipts; only a run's latest attempt commits; no committed body is missing from every store; no name goes back to an earlier incarnation; no shard goes to fewer hosts; nothing panics |
| after a tool commits | run again alone on the version before, it is shown the same and leaves the same files. Its last check read what landed |
| for a campaign | no run starts before its predecessor has committed; its status agrees with its receipts; a backup counts exactly the runs that had landed at its version |
| once healed | every run ends, queued ones too, a new run commits, admission has every place back, and every node catches up |
| at the end | the benchmark's [checker](../docs/benchmarks.md) replays the history: every read was current, versions follow real time, sampled snapshots are prefixes, no receipt changed, no run lost more than five times. Each of a shard's three replicas must equal the replay. No refused run exists. Each order took effect between its sending and its answer |
| last | the log is replayed on one thread: every sequencer's snapshots equal that replay's, every commit is valid by a plain map, the chain of hashes holds, and no reply named a version before it was committed |
