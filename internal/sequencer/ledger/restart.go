package ledger

import (
	"cmp"
	"fmt"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Restarts
//
// A run that loses its worker is orphaned: its attempt is over, it holds nothing, and no call for it is heard. A gateway that
// has its request then sends it to another worker, whose Accept gives it a new serial. Attempts and staged bodies are
// named by serial, so nothing of the lost worker's can be taken for the new one's. The aborts and the id stay with the run.

// mayRestart reports whether the loss of its worker would leave the run another attempt.
func (r *run) mayRestart() bool {
	if r.Try > 0 {
		return true
	}
	return r.Digest != 0 && r.LostAttempt == 0 && (r.MaxAttempts == 0 || r.aborts+2 <= r.MaxAttempts)
}

// lostAttempts counts those that ended with their worker, or were interrupted.
func (r *run) lostAttempts() uint32 {
	if r.orphaned || r.LostAttempt > 0 {
		return r.began.GetInterruptions() + 1
	}
	return r.began.GetInterruptions()
}

// loseWorker ends a run's attempt, and the run too if it may not start again.
func (rm *runManager) loseWorker(r *run, what string) {
	if !r.mayRestart() {
		rm.killLost(r, what)
		return
	}
	rm.scheduler.stopWaiting(r, &pb.Response{Status: pb.Response_FENCED})
	r.setLosing(false)
	rm.log(&pb.Record{Kind: &pb.Record_Orphaned{Orphaned: &pb.Orphaned{Serial: r.Serial}}})
	for _, c := range r.watchers {
		if c.request.GetAwaitLoss() != nil {
			rm.answer(c, &pb.Response{LostWorker: r.Node})
		}
	}
}

func (rm *runManager) killLost(r *run, what string) {
	rm.killRun(r, api.ReasonWorkerLost, fmt.Sprintf("%s %s. Nothing that the run did was kept: start it again under a new id.", r.Node, what))
}

func (rm *runManager) awaitLoss(c *call, await *pb.AwaitLoss) {
	switch r := rm.state.runs.byID(await.GetRun()); {
	case r == nil:
		rm.answer(c, &pb.Response{Status: pb.Response_ENDED})
	case r.Digest != await.Digest || !r.mayRestart():
		rm.answer(c, &pb.Response{Status: pb.Response_DUPLICATE})
	case r.orphaned:
		rm.noteOffer(r)
		rm.answer(c, &pb.Response{LostWorker: r.Node})
	default:
		rm.watch(r, c)
	}
}

// restart gives an orphan to another worker, or an import to its client's next try.
// It was admitted once, so no quota stands in its way.
func (rm *runManager) restart(r *run, c *call) *pb.Response {
	accept := c.request.GetAccept()
	if denial := cmp.Or(rm.checkLease(c), rm.refusals.doubt(accept)); denial != nil {
		return denial
	}
	if !r.orphaned {
		rm.loseWorker(r, "was left by the client")
	}
	accepted := r.CloneVT()
	accepted.Try = accept.Try
	accepted.Serial, accepted.Node, accepted.Incarnation, accepted.Nonce = rm.state.runs.nextSerial, accept.Node, accept.Incarnation, accept.Nonce
	accepted.LostAttempt, accepted.LostWorker = r.attempt(), r.Node
	rm.log(&pb.Record{Kind: &pb.Record_Restarted{Restarted: &pb.Restarted{Serial: r.Serial, Accepted: accepted}}})
	return rm.scheduler.started(rm.state.runs.logged(accepted.Serial))
}

// applyOrphaned loses the attempt under way, or else the one that the run was waiting to begin.
func (s *State) applyOrphaned(orphaned *pb.Orphaned) {
	r := s.runs.logged(orphaned.Serial)
	r.began = &pb.Began{Serial: r.Serial, Reserving: r.began.GetReserving(), Interruptions: r.began.GetInterruptions()}
	r.began.Attempt = r.aborts + r.began.Interruptions + 1
	r.orphaned, r.state, r.since, r.breached = true, aborted, s.swept, nil
	s.dropChunks(r)
	s.feed.add(keys.Run(r.Serial))
	s.withdraw(r)
}

func (s *State) applyRestarted(restarted *pb.Restarted) {
	orphan := s.runs.logged(restarted.Serial)
	s.runs.remove(orphan)
	orphan.tenant.live--
	s.applyAccepted(restarted.Accepted)
	r := s.runs.logged(restarted.Accepted.Serial)
	r.state, r.began, r.aborts, r.conflicts, r.watchers = aborted, orphan.began, orphan.aborts, orphan.conflicts, orphan.watchers
}
