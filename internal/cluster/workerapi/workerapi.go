// Package workerapi names the calls that gateways make to workers.
package workerapi

import (
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// LatencyWindow is how long a worker remembers how long its commits took.
const LatencyWindow = time.Minute

var (
	// Execute carries a run to its receipt. An error means that the outcome is not known.
	Execute = rpc.Method[pb.Execute, pb.Executed]{ID: 60, Name: "worker.execute", FailFast: true}
	// Tail waits for a live run's output. An ended run's output is in the stores.
	Tail = rpc.Method[pb.Tail, pb.Output]{ID: 61, Name: "worker.tail"}
	// Stop ends a run as killed, and answers as Execute does. The status is INVALID if the worker does not know it.
	Stop = rpc.Method[pb.Stop, pb.Executed]{ID: 62, Name: "worker.stop"}
	// Await answers with only a status: ENDED if the run got its receipt here.
	Await = rpc.Method[pb.Await, pb.Executed]{ID: 68, Name: "worker.await"}
	// Drive makes a call to an open branch.
	Drive = rpc.Method[pb.Drive, pb.Driven]{ID: 67, Name: "worker.drive"}
	// Move goes from a worker that is stopping to a gateway, which offers the open branch to others.
	Move = rpc.Method[pb.Execute, pb.Executed]{ID: 86, Name: "gateway.move", From: []string{"worker"}}
	// FetchMove goes from the worker that takes up an offer to the one that made it, and a gateway passes it on.
	FetchMove = rpc.Method[pb.FetchMove, pb.FetchedMove]{ID: 230, Name: "worker.fetch_move", From: []string{"worker", "gateway"}}
	// Queued lists or kills the runs that wait for their turn.
	Queued = rpc.Method[pb.Queued, api.RunList]{ID: 69, Name: "worker.queued"}
	// MailboxUsers tells what a new leader has forgotten.
	MailboxUsers = rpc.Method[pb.MailboxUsers, pb.MailboxUsers]{ID: 70, Name: "worker.mailbox_users"}
	// Latencies covers the commits of the last LatencyWindow.
	Latencies = rpc.Method[pb.GetLatencies, pb.Latencies]{ID: 79, Name: "worker.latencies"}
)
