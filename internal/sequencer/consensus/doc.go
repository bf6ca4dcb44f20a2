// Package consensus keeps one replicated log with etcd's Raft library, and adds what that library
// leaves out: storage, election timing that replays from a seed, membership by name, and a rule
// that makes it safe for a voter to come back with an old or empty disk (rejoin.go).
//
// A Node has no goroutine, clock or socket. Its owner calls it from one thread: Receive and Tick
// as things happen, and Advance after each run of those.
//
// # Failures
//
// A silent leader is replaced in about half a second, and sooner if its machine refuses connections. A leader hands
// over by itself on SIGTERM, or when its disk has been stuck for 2 s.
//
// Three voters commit with one down, until another restarts. Five do so with two down, or with one down whatever
// restarts. A lone voter must hear from one store. A voter that waits says whom for in /healthz.
//
//   - A write that power loss tore is dropped. It was never acknowledged.
//   - A full disk uses up to 32 MiB that was kept in reserve, so that live runs end and new ones are refused. The
//     sequencer then waits for room. It exits if a write or a sync fails otherwise.
//   - With a damaged, unreadable or missing file, log is moved to log.damaged, which may be deleted after the rejoin,
//     and is copied from the leader. If that is found while running, the sequencer exits first. A lone one refuses to
//     start.
//   - An empty or old disk catches up from the leader, with no election. It learns of a change of membership only from
//     the voters that answer, so the node's file must be current.
//
// # A log that has gone back
//
// With --force-rejoin, with a lone sequencer, or if every disk is old, only the stores can show that the log has gone
// back. If one has applied an entry that the log lacks, the leader refuses runs and commits, but the operator can still
// take a backup. So after a restart, runs wait until two of each shard's three replicas have been heard. Only a lone
// sequencer waits for stores that are down.
//
// So that those include a witness, nothing commits unless some shard has a majority of its replicas running. But the
// leader takes up to 5 s to notice that a store has died, and a store syncs every 5 s. A loss of commits from such a gap
// goes unnoticed until a store that applied them returns, and for good if that is then far enough behind to copy its shards.
//
// # Membership
//
// A new sequencer becomes a voter once it has caught up. A removal is refused if it would leave no running majority. A
// dead voter is removed before its successor is added, since with four voters a restarted one needs all three others.
package consensus
