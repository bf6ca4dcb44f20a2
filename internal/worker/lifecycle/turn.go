package lifecycle

import (
	"context"
	"errors"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/rider"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Turns
//
// A run is in its tenant's train from when its work is sealed until it ends, or its agent has work again. It waits
// with no slot and with its clock stopped, and admission counts the memory of its branch. See package train.

// takeTurn reports whether some checks may start. If not, it has waited or checked with others' changes. The run may
// then have landed in a batch, and otherwise the checks must be listed again.
func (s *session) takeTurn(checks []check, early *earlyResult, staged func()) (ready bool, err error) {
	if s.rider == nil && s.optimized() {
		s.rider = newRider(s.Run)
	}
	s.rider.Board(s.branch, s.effects, len(checks), checks[len(checks)-1].argv, s.mayShare(checks))
	if s.rider != nil && !s.rider.HasTurn() && s.rider.Ahead() == nil {
		return false, s.awaitTurn()
	}
	if s.leave == nil && (early.argv == nil || !s.rider.HasTurn()) { // a result that is at hand needs no sandbox
		return false, s.reenterSlot()
	}
	if ahead := s.rider.Ahead(); ahead != nil && !s.takeSearches() {
		early.drop()
		return false, nil
	} else if ahead != nil {
		return false, s.checkWithOthers(checks, ahead, early, staged)
	}
	return true, nil
}

func (s *session) awaitTurn() error {
	defer s.watch.pause()()
	if s.host.Admission != nil {
		s.host.Admission.Keeps(branch.HeldBytes(s.branch))
	}
	ctx, giveUp := context.WithCancelCause(s.ctx)
	defer giveUp(nil)
	if s.host.LastCall != nil && !Repeatable(s.spec) { // another starts again on another worker
		defer context.AfterFunc(s.host.LastCall, func() { giveUp(errLastCall) })()
	}
	err := s.rider.Await(ctx, s.offer, s.leaveSlot)
	if _, ended := errors.AsType[*over](err); err != nil && !ended && errors.Is(context.Cause(ctx), errLastCall) {
		return errLastCall
	}
	return err
}

var errLastCall = &ending{outcome: api.Killed, reason: api.ReasonWorkerLost,
	detail: "Its worker was told to stop, and could wait no longer for its turn to be checked."}

func (s *session) leaveTrain() {
	if s.host.Admission != nil && s.rider != nil {
		s.host.Admission.Keeps(0)
	}
	if s.end == nil {
		s.rider.Leave(s.Run.ctx)
	}
}

func newRider(r *Run) *rider.Rider {
	return &rider.Rider{Clock: r.host.Clock, Irreplaceable: !Repeatable(r.spec), Call: func(ctx context.Context, turn *pb.Turn) (*pb.Response, error) {
		request := &pb.Request{Call: &pb.Request_Check{Check: &pb.Check{Turn: turn}}}
		if turn.Step == pb.Turn_WAITS {
			return r.wait(ctx, request)
		}
		return r.call(ctx, request)
	}}
}
