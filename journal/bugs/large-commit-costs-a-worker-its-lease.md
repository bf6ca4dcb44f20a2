# A large commit cost a worker its lease

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** On a sound link of 10 Mb/s, one run committed 14 MB of context values. The leader gave its worker up, and another tenant's open branch lost all its work.

**Cause.** Heartbeats waited behind the commit, on the same connection, for longer than the lease.

**Fix.** A node's heartbeats, and those that it relays, take a second connection while a long request is leaving. After a late heartbeat they do so until a call sent behind it has its answer, which covers a backlog of short calls.
The second connection is made only when it is needed, so a cluster with fast links has no more than before. Other calls still wait their turn.

**Test.** `faults/ledger/large-commit-costs-a-worker-its-lease.sh` and `TestHeartbeatsPassABacklogOfCalls`.

Renewing the lease while bytes arrive, [as Raft's followers do](large-commit-topples-leaders.md), was rejected on paper. The leader sees none of a relayed worker's bytes, and the worker needs the answers too.
