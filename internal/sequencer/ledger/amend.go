package ledger

import (
	"cmp"
	"errors"

	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Amendments
//
// A live run's acceptance is replaced when it gets more time, takes a snapshot, or moves to another worker. Unlike a
// restart, a move ends no attempt: the run keeps its serial, its fork and its reservations, and only the incarnation
// that may speak for it changes. A worker that cannot tell whether a move happened closes its number, and is then
// either fenced or sure that the run is still its own.

func (rm *runManager) amend(r *run, amend *pb.Amend) *pb.Response {
	err := errors.Join(
		limits.Check("the length of a snapshot's id", int64(len(amend.Snapshot)), limits.NameLength),
		limits.Check("a time limit in milliseconds", int64(amend.TimeoutMs), limits.MaxTimeout.Milliseconds()))
	if err != nil {
		return invalid(err)
	}
	next := r.CloneVT()
	next.TimeoutMs, next.ClosedMove = max(r.TimeoutMs, amend.TimeoutMs), max(r.ClosedMove, amend.ClosedMove)
	if amend.SnapshotSerial > r.SnapshotSerial {
		next.Snapshot, next.SnapshotSerial, next.ExploredAt = amend.Snapshot, amend.SnapshotSerial, amend.ExploredAt
	}
	horizon := rm.state.marks.Horizon
	if amend.PinnedVersion != nil {
		version := new(max(*amend.PinnedVersion, horizon))
		next.PinnedVersion = new(min(*version, *cmp.Or(r.PinnedVersion, version)))
		rm.oldest.pin(version)
		rm.pass.found.pin(version) // it may have passed the run
	}
	response := rm.logAmended(r, next)
	response.Horizon = horizon
	return response
}

// mayMove reports whether a move, which may be nil, is of the run's current attempt and is still open.
func (r *run) mayMove(move *pb.Move) bool {
	from := move.GetAttempt()
	current := from.GetSerial() == r.Serial && from.GetIncarnation() == r.Incarnation && from.GetNumber() == r.attempt()
	return current && from.Move == r.LastMove && !r.between() && move.Number > r.ClosedMove
}

// move gives a run to the worker that calls. It was admitted once, so no quota stands in its way.
func (rm *runManager) move(r *run, c *call) *pb.Response {
	accept := c.request.GetAccept()
	if denial := cmp.Or(rm.checkLease(c), rm.refusals.doubt(accept)); denial != nil {
		return denial
	}
	rm.scheduler.stopWaiting(r, &pb.Response{Status: pb.Response_FENCED})
	next := r.CloneVT()
	next.Node, next.Incarnation, next.Nonce = accept.Node, accept.Incarnation, accept.Nonce
	next.ClosedMove, next.LastMove = accept.Move.Number, accept.Move.Number
	return rm.logAmended(r, next)
}

func (rm *runManager) logAmended(r *run, next *pb.Accepted) *pb.Response {
	if !next.EqualVT(r.Accepted) {
		rm.log(&pb.Record{Kind: &pb.Record_Held{Held: &pb.Held{Serial: r.Serial, Amended: next}}})
	}
	return rm.scheduler.started(r)
}

func (s *State) applyAmended(r *run, next *pb.Accepted) {
	r.Accepted = next
	s.runs.setNode(r)
}
