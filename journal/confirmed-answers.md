# Confirmed answers

**A majority confirms every answer.** The leader used to answer clean checks and lists of changes at once, and a gateway could answer a refresh.
Both are deleted. A flag for calls that want only a hint would have kept a second path to get wrong.
Each refresh and check now costs a round to a majority, shared within a batch. That was not measured.

The simulation takes each answer for a linearizable read of the head, and each answered amendment for a durable write.
With the early answers put back, the second check fails 16 of 100 seeds. The first failed none of those, so only the fault cases show a deposed leader's refresh.

**A log that has gone back is known by stamps.** Versions miss entries that make none, and the new log soon grows past the old one's last index.
So each batch has a stamp that no other term gives, and names the one before. A shard applies only a batch that follows its last, and the leader refuses runs while any shard is on another log.

A leader that has followed no other since it started holds commits until every majority of each shard's replicas has one that agrees.
Several voters wait for no store whose lease has run out. A lone sequencer does, so with two of three stores down it stalls after a restart. Stamps add 18 bytes to a batch.

Not covered: entries that only stopped stores have are noticed only when one returns, and a shard that copies from a peer before it sees the next batch takes the peer's stamp.
