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
//
// A run has one restart. It does not use that up when its worker had been told to stop: the attempt then counts as
// interrupted.

// maxLosses bounds the time to a receipt for a run that outlasts every worker it is given.
const maxLosses = 10

// mayRestart reports whether the loss of its worker would leave the run another attempt.
func (r *run) mayRestart(withNotice bool) bool {
	if r.Try > 0 {
		return true
	}
	allowed := !r.usedRestart() || withNotice && r.Losses < maxLosses
	return r.Digest != 0 && allowed && (r.MaxAttempts == 0 || r.aborts+r.lostAttempts()+2 <= r.MaxAttempts)
}

func (r *run) usedRestart() bool { return (r.orphaned || r.LostAttempt > 0) && !r.RestartUnused }

// lostAttempts counts those that ended with their worker, or were interrupted.
func (r *run) lostAttempts() uint32 {
	if r.usedRestart() {
		return r.began.GetInterruptions() + 1
	}
	return r.began.GetInterruptions()
}

// loseWorker ends a run's attempt, and the run too if it may not start again.
func (rm *runManager) loseWorker(r *run, what string, withNotice bool) {
	withNotice = withNotice && r.Losses < maxLosses
	if !r.mayRestart(withNotice) {
		rm.killLost(r, what)
		return
	}
	rm.scheduler.stopWaiting(r, &pb.Response{Status: pb.Response_FENCED})
	r.setLosing(false)
	rm.log(&pb.Record{Kind: &pb.Record_Orphaned{Orphaned: &pb.Orphaned{Serial: r.Serial, WithNotice: withNotice}}})
	for _, c := range r.watchers {
		if c.request.GetAwaitLoss() != nil {
			rm.answer(c, &pb.Response{LostWorker: r.Node})
		}
	}
}

func (rm *runManager) killLost(r *run, what string) {
	rm.killRun(r, api.ReasonWorkerLost, fmt.Sprintf("%s %s.", r.Node, what))
}

func (rm *runManager) awaitLoss(c *call, await *pb.AwaitLoss) {
	switch r := rm.state.runs.byID(await.GetRun()); {
	case r == nil:
		rm.answer(c, &pb.Response{Status: pb.Response_ENDED})
	case r.Digest != await.Digest || !r.orphaned && !r.mayRestart(true):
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
		rm.loseWorker(r, "was left by the client", false)
	}
	accepted := r.CloneVT()
	accepted.Try = accept.Try
	accepted.Serial, accepted.Node, accepted.Incarnation, accepted.Nonce = rm.state.runs.nextSerial, accept.Node, accept.Incarnation, accept.Nonce
	accepted.LostAttempt, accepted.LostWorker = r.attempt(), r.Node
	rm.log(&pb.Record{Kind: &pb.Record_Restarted{Restarted: &pb.Restarted{Serial: r.Serial, Accepted: accepted}}})
	return rm.scheduler.started(rm.state.runs.logged(accepted.Serial))
}

// leaveChunks counts an abort and gives the run a new serial on the same worker, so that no commit publishes the lost attempt's chunks.
func (rm *runManager) leaveChunks(r *run, conflicts []*api.Conflict) *pb.Response {
	rm.scheduler.stopWaiting(r, &pb.Response{Status: pb.Response_FENCED})
	if err := rm.scheduler.logAbort(r, conflicts); err != nil {
		return invalid(err)
	}
	r.setLosing(false)
	rm.state.withdraw(r)
	accepted := r.CloneVT()
	accepted.Serial = rm.state.runs.nextSerial
	rm.log(&pb.Record{Kind: &pb.Record_Restarted{Restarted: &pb.Restarted{Serial: r.Serial, Accepted: accepted}}})
	next := rm.state.runs.logged(accepted.Serial)
	next.level, next.length, next.finished = r.level, r.length, r.finished
	rm.scheduler.noteAbort(next, conflicts)
	return rm.scheduler.started(next)
}

// answerForOldSerial says that the run has ended, unless the call repeats the one that gave it a new serial.
func (rm *runManager) answerForOldSerial(request *pb.Request) *pb.Response {
	if attempt := request.Attempt; request.GetRetry().GetLeavesChunks() {
		r := rm.state.runs.byID(attempt.Run)
		if r != nil && !r.orphaned && r.Incarnation == attempt.Incarnation && r.attempt() == attempt.Number && r.LostAttempt != attempt.Number {
			return rm.scheduler.started(r)
		}
	}
	return &pb.Response{Status: pb.Response_ENDED}
}

// applyOrphaned loses the attempt under way, or else the one that the run was waiting to begin.
func (s *State) applyOrphaned(orphaned *pb.Orphaned) {
	r := s.runs.logged(orphaned.Serial)
	r.began = &pb.Began{Serial: r.Serial, Reserving: r.began.GetReserving(), Interruptions: r.began.GetInterruptions()}
	if orphaned.WithNotice {
		r.began.Interruptions++
	}
	accepted := r.CloneVT()
	accepted.Losses = max(r.Losses, min(r.LostAttempt, 1)) + 1
	accepted.RestartUnused = orphaned.WithNotice && !r.usedRestart()
	r.Accepted, r.orphaned, r.state, r.since, r.breached = accepted, true, aborted, s.swept, nil
	r.began.Attempt = r.aborts + r.lostAttempts()
	s.dropChunks(r)
	s.feed.add(keys.Run(r.Serial))
	s.withdraw(r)
}

func (s *State) applyRestarted(restarted *pb.Restarted) {
	orphan := s.runs.logged(restarted.Serial)
	s.runs.remove(orphan)
	orphan.countLive(-1)
	s.applyAccepted(restarted.Accepted)
	r := s.runs.logged(restarted.Accepted.Serial)
	r.state, r.began, r.aborts, r.conflicts, r.watchers = aborted, orphan.began, orphan.aborts, orphan.conflicts, orphan.watchers
	if !orphan.orphaned { // its worker may go on with the same branch
		r.fork = orphan.fork
	}
}
