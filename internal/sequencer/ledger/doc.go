// Package ledger is the sequencer's state machine: it decides which attempts commit, and in what order.
//
// A State holds what the log determines: the head, the validator's table, live runs, reservations and the
// configuration. It changes only by applying records. A Leader decides calls against its State, and applies
// each record as it makes it, with the same code as a follower. It adds only what a new leader can do
// without: queues, timers and calls that wait.
//
// The package has no goroutine, clock or socket. The caller's duties, in order:
//
//  1. Apply every committed batch of earlier terms, then call NewLeader.
//  2. Pass calls to Handle and the time to Tick. Call Flush after them, and again while Pending.
//  3. Log each batch at the index that Flush was given. Send a Flush's replies only once its batch and all
//     before it are committed in this term. If it had no batch, first confirm that the term still stands.
//  4. On losing the term, call Depose and throw the State away, since it is ahead of the log.
package ledger
