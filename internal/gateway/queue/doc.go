// Package queue keeps runs in the stores until their turn comes.
//
// It adds no replicated mechanism. Runs are stored in batches, as context values that nobody else can read, by ordinary
// commits. One gateway schedules each tenant's queue, and sends its runs to workers as a client would. If that gateway
// is lost, another reads the batches and goes on. It may send a run again, and the run's id then keeps it from starting
// twice. Two schedulers for one tenant are safe as well: each write depends on the one before, so the staler one fails.
//
// Package schedule makes the decisions. This one does the reading, writing and waiting.
//
// # Storage and scheduling
//
// A batch has up to 1,024 runs. A tenant's scheduler is chosen by a hash of its name and the gateway's, and the other
// gateways pass calls to it. It keeps just enough runs waiting at the workers to keep those busy, and saves the
// outcomes that it has seen every 5 s. It checks that the last write was its own before it answers a call, and once a
// second while it starts runs.
//
// The keys are under private/(branchyard)/queue/. Apart from tokens, a value is a message of
// proto/branchyard/cluster/queue.proto, compressed with S2.
//
//   - open/TENANT/NAME, done/TENANT/NAME: a CampaignHeader, which says how many batches count. Single runs are in
//     campaigns named # and a number, which are deleted when done.
//   - batch/TENANT/NAME/N/index, specs, outcomes: a QueueIndex, a QueueSpecs and a QueueOutcomes.
//   - token/TENANT: a random text, new with each write to that tenant's queue. Its start is the same for all writes of
//     one scheduler.
//   - token: the same, new whenever any campaign gains runs, ends or is opened again.
//   - restored: a random text that names the restore which made the queue.
package queue
