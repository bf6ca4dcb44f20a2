# Tentative attempts

**Problem.** A run does not say how much memory it needs, so it is taken to be like its tenant's others. If those fill the worker and [poll for its work](bugs/sleepers-keep-out-a-small-run.md), nothing goes on.
Any guess that lets it in also lets in a large run, and the eviction then kills a third.

**Decision.** Start it where being wrong kills nobody.

- The kernel confines it to what is left before evictions would begin.
- It claims no memory, and its size changes no estimate. If memory runs short, confined sandboxes are evicted first, starting with the largest.
- Once it loses a process, its sandbox is stopped, and it can neither submit nor take a snapshot. Its checks are confined too.
- The attempt then ends as an interruption, as for [a shard out of reach](shards-out-of-reach.md). The run waits for its turn, and is not tried again.
- When its tenant has room for one more run, it gets that room and its own limit.

A new arrival whose command no running run has is tried after about a second. Any other waits until its tenant has started nothing for 10 s, and that doubles with each failure.

**A mistake.** At first the older guess that [a new run is the sender](bugs/receivers-keep-out-their-sender.md) came first, and started it unconfined. The poller was evicted in one of nine trials, probably by that.
The guess is now made only for runs that cannot be repeated, and for attempts that hold reservations. That [cost some senders](bugs/confined-sender-waits-for-its-receiver.md) their turn, until the room was made as large as it is.

**Costs.** A large run may be started twice. In a batch that happens to a few. Where large runs with different commands keep arriving at a full worker, it can happen to each.
A small run in the middle of a batch, all with different commands, may be found only after a long time. A sandbox that was confined is not used again.

**Not tried** under version 2 of cgroups.
