package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An arrival is an open branch's way to this worker. Until it is taken over the run is still the other worker's: here it may
// read in that one's name, and if it ends, only this copy does.
type arrival struct {
	pending atomic.Bool
	// accepted is called as it is taken over.
	accepted func()
	// The rest is set once the branch is loaded.
	move   *pb.SavedMove
	traits *pb.MountTraits
}

// lookAtMoving stands in for the acceptance of a run that is arriving. An empty amendment has the same answer.
func (r *Run) lookAtMoving() (*pb.Response, error) {
	return r.call(r.ctx, &pb.Request{Call: &pb.Request_Check{Check: &pb.Check{Amend: &pb.Amend{}}}})
}

// speaker returns the attempt in whose name a request is sent. The leader does not hear a run's own before it has arrived.
func (r *Run) speaker(request *pb.Request) *pb.Attempt {
	if r.arrival.pending.Load() && (request.GetCheck() != nil || request.GetReserve() != nil) {
		return r.request.Move.Attempt
	}
	return r.currentAttempt()
}

var errNoSecondStart = errors.New("its sandbox ended before it was ready")

// arrive is the source for a branch that another worker has offered. Its clock stands still until it is taken over.
func (s *session) arrive(former) (*pb.MovingRun, error) {
	if s.arrival.move != nil {
		return nil, errNoSecondStart
	}
	s.watch.pause()
	loan := loan{share: s.moveMemory()}
	defer loan.repay()
	moving, err := s.fetchMoving(&loan)
	if err == nil {
		err = s.branch.Load(moving.Saved.Branch)
	}
	if err != nil {
		return nil, err
	}
	own, move := &carried{}, moving.Saved.Move
	if moving.HasScratch {
		own.pieces = s.host.Parcel.Scratch
	}
	s.carry(own)
	s.watch.add(time.Duration(move.ElapsedNs))
	s.watch.renewLimit()
	s.Output.secrets.load(moving.Secrets)
	s.Output.load(move)
	s.notice("%s", move.Notice)
	move.Notice = JoinNotices(moving.UntoldNotice, move.Notice)
	s.arrival.move, s.arrival.traits = move, moving.Traits
	return moving, nil
}

// JoinNotices makes one of two, either of which may be empty.
func JoinNotices(earlier, later string) string {
	if earlier == "" || later == "" {
		return earlier + later
	}
	return earlier + " Then " + later
}

func (s *session) fetchMoving(loan *loan) (*pb.MovingRun, error) {
	move, moving := s.request.Move, new(pb.MovingRun)
	if err := loan.take(move.StateBytes); err != nil {
		return nil, err
	}
	state, err := s.host.Parcel.State.join(move.StateBytes)
	if err != nil {
		return nil, err
	} else if err := moving.UnmarshalVT(state); err != nil {
		return nil, err
	} else if moving.Saved.GetMove() == nil {
		return nil, errors.New("the offer holds no branch")
	}
	hadRepository := moving.Saved.Repository != nil
	if s.screenRepository(moving.Saved); hadRepository && moving.Saved.Repository == nil {
		moving.Saved.Move.Notice += " So was " + branch.GitDir + ", because the tenant may now read less."
	}
	return moving, nil
}

// Arriving reports whether the branch is still another worker's.
func (r *Run) Arriving() bool { return r.arrival.pending.Load() }

// Arriving is the run's.
func (o *Open) Arriving() bool { return o.session.Arriving() }

// Refuse leaves a branch that is arriving to the worker that has it.
func (o *Open) Refuse(why error) { o.session.kill(why) }

// TakeOver makes a branch that is arriving this worker's, and returns what came with it. Its sandbox must be ready for commands.
// If the result is nil, the supervisor is being stopped.
func (o *Open) TakeOver() *pb.SavedMove {
	s := o.session
	s.branch.SetTraits(s.arrival.traits)
	if err := cmp.Or(context.Cause(s.ctx), s.checkScratch()); err != nil {
		o.Refuse(err)
		return nil
	}
	verdict, err := s.askToAccept(s.snapshotIDs.nonce, false)
	if err != nil || verdict.Status != pb.Response_OK {
		o.Refuse(cmp.Or(err, fmt.Errorf("the leader did not let the run move: %v", verdict.GetStatus())))
		return nil
	}
	move := s.arrival.move
	s.arrival.move, s.arrival.traits = nil, nil
	s.arrival.pending.Store(false)
	s.watch.resume()
	s.arrival.accepted()
	return move
}

// add counts time that the attempt used elsewhere.
func (w *watch) add(used time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.used += used
}

// load keeps the frames' numbers, by which followers know their places.
func (o *Output) load(move *pb.SavedMove) {
	list := func(saved *pb.Output) frameList {
		l := frameList{frames: saved.GetFrames()}
		for _, frame := range l.frames {
			l.size += frameCost + len(frame.Data)
		}
		return l
	}
	o.mu.Lock()
	defer o.wakeAndUnlock()
	o.start, o.end, o.dropped = list(move.Start), list(move.End), move.OutputDropped
	o.secrets.inherit(move.Start)
	o.shown = len(o.start.frames)
	o.shelve()
	move.Start, move.End = nil, nil
}
