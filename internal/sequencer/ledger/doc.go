// Package ledger is the sequencer's state machine: it decides which attempts commit, and in what order.
//
// A State holds what the log determines: the head, the validator's table, live runs, reservations and the
// configuration. It changes only by applying records. A Leader decides calls against its State, and applies
// each record as it makes it, with the same code as a follower. It adds only what a new leader can do
// without: queues, timers and calls that wait.
//
// A Leader passes each call to its parts. A commitValidator says whether reads are current, a runManager accepts and ends
// runs, a scheduler says who reserves and who waits, and a nodeManager keeps leases and shards. A Sealer finishes what
// they have decided.
//
// The package has no goroutine, clock or socket. The caller's duties, in order:
//
//  1. Apply every committed batch of earlier terms, then call NewLeader.
//  2. Pass calls to Take and the time to Tick. Call Decide after them, and again while Pending.
//  3. Seal all that is decided, in order. Now and then, call HandOver and have the Index catch up.
//  4. Log each batch at the index that Decide was given. Send its replies only once it and all before it are
//     committed in this term. If there was no batch, first confirm that the term still stands.
//  5. On losing the term, call Depose and throw the State away, since it is ahead of the log.
//
// Other threads may make and screen calls, seal, and catch the Index up. Handle, Flush and Apply do it all on one.
//
// # The chain
//
// Each commit's hash covers the previous hash, the run's id and tenant, its reads, and its effects with each body's
// SHA-256.
//
// # Timers
//
//   - A silent worker or gateway loses its runs after 10 s, or at once when it restarts. Workers' timers do not run
//     while every gateway is silent. journal/restarting-lost-runs.md has the steps that follow.
//   - A silent store or sequencer is shown as down after 5 s, and a store's shards are copied elsewhere after 30 s.
//   - An attempt that its worker failed to end is killed 10 minutes after its limit, or 2 if it holds a reservation.
//
// With over 16,000 live runs, ending one may take up to 10 s more. A new leader starts every timer afresh, and a pause
// or a jump of its clock counts as one second at most.
//
// # Refusals
//
// A refusal is final, even if another copy of the worker's call is still on its way. It says to try again after 1 s for
// live_runs, store_lag and share, after 10 s for paused, disk and worker_disk, and after a minute for bytes.
package ledger
