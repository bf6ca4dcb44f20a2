package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Waits that a move interrupts
//
// Another run may hold a file for longer than a machine has left. So an open branch that waits for one moves all the same.

// reservePatience is how long a move lets a call wait for a reservation.
const reservePatience, reservePoll = time.Second, 20 * time.Millisecond

// quieten pauses the sandbox. A call that waits for a reservation or a verdict holds locks, so that is interrupted.
// No process may see it fail, and go on.
func (o *Open) quieten() error {
	s := o.session
	err := o.sandbox().Pause()
	if err == nil && s.inSubmit {
		if err = o.sandbox().Kill(); err == nil {
			s.branch.FailWaitingCalls()
		}
	}
	for waited := time.Duration(0); err == nil; waited += reservePoll {
		err = s.machine.ScriptClock(s.ctx).Sleep(reservePoll)
		interrupt := s.interruptReserve.Load()
		if interrupt == nil {
			break
		}
		if waited == reservePatience {
			err = cmp.Or(err, o.sandbox().Kill())
		}
		if waited >= reservePatience && err == nil {
			(*interrupt)(branch.ErrInterrupted)
		}
	}
	return err
}

// waitToReserve is wait for a request that quieten may interrupt. The branch makes one at a time.
func (s *session) waitToReserve(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	if !s.spec.Open || !branch.MayInterrupt(ctx) {
		return s.wait(ctx, request)
	}
	ctx, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	s.interruptReserve.Store(&interrupt)
	defer s.interruptReserve.Store(nil)
	response, err := s.wait(ctx, request)
	if err != nil && errors.Is(context.Cause(ctx), branch.ErrInterrupted) {
		err = branch.ErrInterrupted
	}
	return response, err
}

// An errand is why a commit's wait was interrupted.
type errand func()

func (errand) Error() string { return "the commit makes way for a move" }

// WhileCommitWaits has Commit call move, if it is waiting for the leader now. It does not block.
func (o *Open) WhileCommitWaits(move func()) {
	if interrupt := o.session.interruptSubmit.Load(); interrupt != nil {
		(*interrupt)(errand(move))
	}
}

// callMakingWay is call, which an open branch's commit repeats after each try at a move. The leader may land it meanwhile,
// and then lets no move happen. Chunks could not be logged again.
func (r *Run) callMakingWay(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	if !r.spec.Open || request.GetSubmit() == nil || r.chunks.Load() > 0 {
		return r.call(ctx, request)
	}
	for {
		waiting, interrupt := context.WithCancelCause(ctx)
		r.interruptSubmit.Store(&interrupt)
		response, err := r.call(waiting, request)
		r.interruptSubmit.Store(nil)
		interrupt(nil)
		move, asked := errors.AsType[errand](context.Cause(waiting))
		if _, ended := errors.AsType[*over](err); err == nil || ended || !asked {
			return response, err
		}
		r.inSubmit = true
		move()
		r.inSubmit = false
	}
}
