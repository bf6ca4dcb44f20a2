package ledger

import "github.com/branchyard/branchyard/internal/workspace/pb"

// Interruptions
//
// A worker may stop an attempt that waits for a shard which is out of reach, to give its sandbox to another run.
// It also stops one that it started tentatively, and has no memory for.
// The next attempt has a number of its own. That is no abort, and does not use up the run's one restart.

// interruptible reports whether a run's attempt is under way, and was promised no reservation.
func (r *run) interruptible() bool {
	return !r.between() && !r.began.GetReserving() && !r.began.GetHoldsWrites()
}

// interrupt ends a run's attempt, and starts the next.
func (sc *scheduler) interrupt(r *run) *pb.Response {
	began := &pb.Began{Serial: r.Serial, Attempt: r.attempt() + 1, Interruptions: r.began.GetInterruptions() + 1}
	sc.log(&pb.Record{Kind: &pb.Record_Began{Began: began}})
	return sc.started(r)
}

// endInterrupted drops what an interrupted attempt had.
func (s *State) endInterrupted(r *run) {
	r.breached = nil
	s.dropChunks(r)
	s.release(r)
}
