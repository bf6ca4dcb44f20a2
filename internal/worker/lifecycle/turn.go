package lifecycle

import (
	"context"

	"github.com/branchyard/branchyard/internal/worker/rider"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Turns
//
// A run is in its tenant's train from when its work is sealed until it ends, or its agent has work again. It waits
// with no slot and with its clock stopped. See package train.

// takeTurn reports whether some checks may start. If not, it has waited or checked ahead, and they must be listed again.
func (s *session) takeTurn(checks []check, early *earlyResult) (ready bool, err error) {
	if s.rider == nil && s.optimized() {
		s.rider = newRider(s.Run)
	}
	s.rider.Board(s.branch, len(checks), checks[len(checks)-1].argv)
	if ahead := s.rider.TakeAhead(); ahead != nil {
		return false, s.checkAhead(checks[0], ahead, early)
	}
	hadTurn := s.rider == nil || s.rider.HasTurn()
	if err := s.awaitTurn(); err != nil {
		return false, err
	}
	if s.leave == nil && (early.argv == nil || s.rider.HasAhead()) { // a result that is at hand needs no sandbox
		return false, s.reenterSlot()
	}
	return hadTurn, nil
}

func (s *session) awaitTurn() error {
	defer s.watch.pause()()
	return s.rider.Await(s.ctx, s.leaveSlot)
}

func (s *session) leaveTrain() {
	if s.end == nil {
		s.rider.Leave(s.Run.ctx)
	}
}

func newRider(r *Run) *rider.Rider {
	return &rider.Rider{Clock: r.host.Clock, Call: func(ctx context.Context, turn *pb.Turn) (*pb.Response, error) {
		request := &pb.Request{Call: &pb.Request_Check{Check: &pb.Check{Turn: turn}}}
		if turn.Step == pb.Turn_WAITS {
			return r.wait(ctx, request)
		}
		return r.call(ctx, request)
	}}
}
