// Package store is the process around a replica. It pulls the log, answers reads, syncs staged bodies in
// groups, and heals the replica from its peers.
//
// A store applies its shards' part of the committed log by itself, so shards need no consensus of their own. It answers
// only for versions that it has applied, so any replica's answer is right.
//
// # Reads and staging
//
// A read goes to one replica, and to the next if that one fails or is unusually slow. The store checks a checksum of
// all that it serves, and the client also checks the SHA-256 of a whole file, unless it was merged. Replies tell
// workers which cached paths have changed.
//
// A body is staged on every replica, and counts once a majority has synced it. A store takes a new incarnation whenever
// it may have lost staged bodies, as after a restart, and the leader then has them staged again.
//
// # Shards out of reach
//
// A read needs one replica of its shard, and staging needs a majority. A run that lacks them waits, and the others go
// on.
//
//   - A run whose agent and checks have finished gives up its slot at once, and commits when the shard is back.
//   - A run whose agent or check is blocked keeps its sandbox until another run needs it, and for at least as long as
//     it had worked. It is then stopped, and starts again when the shard is back. Its receipt counts an interruption.
//   - An open branch, a run with --max-attempts below 6 and an attempt that reserves are never stopped so. They keep
//     their sandboxes, and lend their slots to other runs as far as memory allows.
//
// One slow replica is avoided, and catches up later. With two, the log cannot be trimmed, and tenants are refused with
// store_lag, though not for replicas that have come back and are catching up. With three, runs that need the shard
// wait, and after 5 s a gateway answers unavailable.
//
// # Healing
//
//   - A shard that is a little behind applies the log, fetching bodies from peers. If it is far behind, or the log is
//     trimmed past it, it is copied from a peer first. A shard that moves away is deleted.
//   - A damaged or missing body is not served, and is replaced from a peer. If no peer has it, the store waits, and
//     says so in status. A body that cannot be written or synced is refused.
//   - If the database is damaged or unreadable, the store renames store/ to damaged-store-TIME/ and starts afresh,
//     reusing the sound bodies. It deletes that folder only once every shard is rebuilt and synced.
//   - A store that most workers and gateways cannot reach gets no shard, shows as stalled, and after 30 s is replaced.
//
// An empty store copies the current state and the receipts first, and a long history afterwards. A copied shard serves
// as soon as it has caught up, and the store is up when all are whole. A copy that loses its peer goes on from another.
// If every whole copy is lost meanwhile, the head is served and older versions wait. `retain 1` and a commit give them
// up.
//
// A background scrub reads everything, and starts again 10 minutes after it ends. Flipped bits go unnoticed until a
// read or a scrub meets them. After any damage to a body, the store scrubs at full speed until it finds nothing new.
// Meanwhile it serves what it has, but is not up.
//
// # A full disk
//
//   - With under 10% and under 2 GiB free, the store reports disk_low, which brings backpressure and moves shards to
//     stores that have room. If a shard would make its disk low, it is not given that shard.
//   - At an eighth of that it stops staging and copying, and soon stops applying. It serves what it has.
//   - Once it has been too full to follow the log for 30 s, it gives up each shard whose other two replicas are sound,
//     even if no store can take its place, and copies it again when it has room.
//   - If one commit's own bodies keep a majority full for 40 s, the rest are refused, and it is aborted with limit. Of
//     several such commits, the one that has stored most goes first. Other commits wait for room.
//
// # Collection
//
// Background passes delete the staged bodies that ended runs did not use, and the chunks of imports that did not
// commit. A store that is too full to apply the log reads ahead in it to find those runs. Below the horizon they also
// delete history, replaced versions, received messages, deleted names and merged edits, and abridge receipts. The last
// three wait until every node is upgraded. A run that ended under the horizon loses its output and kept changes one
// pass later. Images are kept whatever the horizon.
package store
