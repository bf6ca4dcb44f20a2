# Health is progress

## The problem

A node counted as failed only when it fell silent. Each other kind of sickness had been given its own rule when it was
met: a joiner with a full disk, a worker cut off from every replica, a worker with a hung disk. Four more were then
found, each one step away from a rule that existed:

| fault | what happened |
| --- | --- |
| a store's disk hangs | it stayed `up`, and its shards stayed at two working replicas |
| a new store cannot reach its peers | its copies were never given up, and blocked every repair in the cluster |
| a worker reaches one replica of three | it could read but not stage, and kept taking half the runs |
| a worker crashes every 8 s | its runs restarted on it, since it was the emptiest, and its next crash killed them |

## The design

Package `health` gives every node a verdict by the same rules, from an observation that says only whether the node has
work and makes no progress. The leader gathers the evidence. It need not know why a store is stuck, so a cause that nobody
has met yet is handled too. The verdict is logged, which is how gateways and the next leader learn it.

It replaced the fixed 30 s of silence in placement, the leader's search for a fit worker, and the worker's own refusal
of runs when it was cut off. The worker's watch on its disk now runs on every node.

## Choices

**Who judges?** The leader. A node cannot tell its own fault from everyone's. When workers refused runs by themselves,
a cut between all workers and one shard's stores would have stopped runs that did not need that shard.

**What is "all alike"?** No other node of the role is sound. "A majority is troubled" was rejected: with three of five
stores dead, repair is at its most urgent. A sound node must also have little recent time at fault, and time stops adding
up at 10 s while nobody is sound. Otherwise the first store to recover from a common outage would have all the others
replaced at once. A store is also excused when no other replica of the shard advances.

**What is a store's progress?** Its durable index, since a store with a hung disk goes on applying to memory. That index
stands still through a long copy or the fetch of a large body, so stores also count steps. One count for a whole store
would let shards that follow the log hide a stalled copy. One for each shard would blame copies that wait their turn. So
there are two: for the shards at the front, and for those catching up.

**How long does an exclusion last?** The first design held every exclusion for a time that doubled, up to 4 minutes. A
worker that had been cut off four times in ten minutes, as in `chaos`, would then have stayed out for 2 minutes after
the network was mended. Most problems are probed all the time, and need no such memory. Only a stalled copy and a crash
leave no evidence once the node has no work, so only they are held.

**Crashes** count only if they cost runs, so an operator's restarts exclude nothing. Exclusion starts at the third, which
is too late for the runs lost in the first. So a restart also avoids the worker that lost it.

## What is left

- Gateways and clients still keep their own records of which peers answer, and their own retry loops.
- A worker's evidence is whether stores answer it, and not whether its bodies are synced.
- If the disk under a store hangs, the whole process often stops. It is then replaced as a silent one. The cause is not known.

## The thresholds as built

| a node is stalled when | after | it then | and if that goes on |
| --- | ---: | --- | --- |
| a store does not apply and sync the log | 15 s | gets no more shards | its shards are copied elsewhere, 15 s later |
| a store's copy of a shard does not advance | 15 s | loses the copy to another store | it is tried again after 15 s, and then at doubling intervals up to 4 minutes |
| a worker cannot reach a majority of a shard's stores, though they are up | 10 s | gets no new runs | its runs start again elsewhere, 10 s later |
| a worker loses its runs three times in 2 minutes | at once | gets no new runs | it gets them again once it has stayed up for 30 s |
| any node's disk does not answer | 10 s | as above, if it is a store or a worker | replace a sequencer or a gateway yourself |

## What a stall leads to

| a node is stalled when | and then |
| --- | --- |
| a store has not applied and synced the log for 15 s | its shards are copied elsewhere 15 s later |
| a store's copy of a shard has not advanced for 15 s | another store takes the copy |
| a worker has not reached a majority of a shard's stores for 10 s, though they are up | it gets no new runs, and its runs start again elsewhere 10 s later |
| a worker has lost its runs three times in 2 minutes | it gets no new runs until it has stayed up for 30 s |
| its disk has not answered for 10 s | a store or a worker loses its work as above. Replace a sequencer or a gateway yourself |

A store's silences and stalls add up, so one that works only now and then is replaced too.
