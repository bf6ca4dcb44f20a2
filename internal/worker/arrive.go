package worker

import (
	"context"
	"fmt"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// placePatience is how long the offer of a branch waits for a free sandbox, before it goes to the next worker.
const placePatience = 500 * time.Millisecond

// takeUp answers another worker's offer of an open branch. It returns the request for the run, and the way to fetch the
// rest, or else the answer.
func (w *worker) takeUp(offer *pb.MoveOffer, ticket *admission.Ticket) (*pb.Execute, *lifecycle.Parcel, *pb.Executed) {
	soon, cancel := context.WithTimeout(w.serving, placePatience)
	defer cancel()
	if await(soon, func(placed func()) bool { return ticket.Enter(true, placed) }) != nil {
		return nil, nil, &pb.Executed{Status: pb.Response_REFUSED, Refusal: &pb.Refusal{Detail: "no other worker has a free sandbox"}}
	}
	fetch := func(part pb.FetchMove_Part, offset int64) (*pb.FetchedMove, error) {
		ctx, cancel := context.WithTimeout(w.serving, 2*movePatience)
		defer cancel()
		request := &pb.FetchMove{Worker: offer.Worker, Offer: offer.Id, Part: part, Offset: offset, TakesAll: true}
		return workerapi.FetchMove.Call(ctx, w.node.Peers.To(offer.Address), request)
	}
	pieces := func(part pb.FetchMove_Part) lifecycle.Pieces {
		return func(offset int64) ([]byte, error) {
			fetched, err := fetch(part, offset)
			return fetched.GetPiece(), err
		}
	}
	fetched, err := fetch(pb.FetchMove_REQUEST, 0)
	if err != nil {
		return nil, nil, w.notTaken(err.Error())
	}
	return fetched.Request, &lifecycle.Parcel{State: pieces(pb.FetchMove_STATE), Scratch: pieces(pb.FetchMove_SCRATCH)}, nil
}

// notTaken is the answer of a worker that has used up an offer, and cannot run the branch.
func (w *worker) notTaken(why string) *pb.Executed {
	return &pb.Executed{Status: pb.Response_INVALID, Error: fmt.Sprintf("%s could not take the branch: %s", w.node.Name, why)}
}
