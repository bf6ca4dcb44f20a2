// Package accept is how the node that will execute a run gets it into the log, once for each id.
//
// The leader cannot remember every id, so a caller says at which index the stores had no receipt for it.
// When that is too long ago for the leader to vouch for the time since, the stores are asked again.
package accept

import (
	"context"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Leader is the leading sequencer.
type Leader interface {
	// Call sends a request, again if need be, until a leader answers it or ctx ends.
	Call(ctx context.Context, request *pb.Request) (*pb.Response, error)
}

// Receipts returns a run's end from a store that has applied index, or else an index at which it had none.
type Receipts func(ctx context.Context, tenant, run string, index uint64) (*pb.End, uint64, error)

// Run returns the leader's verdict. That is LOOK_AGAIN only if the id has a receipt, which is then in the stores at the verdict's index.
// Nothing but the loss of the node's lease should end ctx: a run that is accepted unheard has nobody to end it.
func Run(
	ctx context.Context, leader Leader, receipts Receipts, tenant string, slack time.Duration, call *pb.Accept,
) (*pb.Response, error) {
	for {
		request := &pb.Request{Tenant: tenant, Call: &pb.Request_Accept{Accept: call}}
		request.SlackUs = uint32(slack.Microseconds())
		verdict, err := leader.Call(ctx, request)
		if verdict.GetStatus() != pb.Response_LOOK_AGAIN {
			return verdict, err
		}
		end, absentAt, err := receipts(ctx, tenant, call.Run, verdict.Index)
		if err != nil {
			return nil, err
		} else if end != nil {
			return verdict, nil
		}
		call = call.CloneVT()
		call.AbsentAtIndex = absentAt
	}
}
