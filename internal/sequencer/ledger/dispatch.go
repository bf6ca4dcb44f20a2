package ledger

import (
	"errors"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (l *Leader) decide(c *call) {
	if l.nodes.keptFromLog(c) || l.runs.killedPart(c) {
		return
	} else if c.request.Fence != nil {
		l.answer(c, l.decideFenced(c.request))
		return
	}
	switch kind := c.request.Call.(type) {
	case *pb.Request_Accept:
		l.runs.answerAccept(c, kind.Accept)
	case *pb.Request_Check, *pb.Request_Reserve, *pb.Request_Submit, *pb.Request_Retry, *pb.Request_Finish, *pb.Request_AddChunk:
		l.decideForAttempt(c)
	case *pb.Request_Heartbeat:
		l.answer(c, l.nodes.heartbeat(kind.Heartbeat))
	case *pb.Request_GetHead:
		l.answer(c, l.getHead(kind.GetHead))
	case *pb.Request_GetChanges:
		l.answer(c, &pb.Response{Changes: l.state.feed.after(kind.GetChanges.GetAfterIndex())})
	case *pb.Request_GetRun:
		l.runs.getRun(c, kind.GetRun)
	case *pb.Request_AwaitLoss:
		l.runs.awaitLoss(c, kind.AwaitLoss)
	case *pb.Request_Recall:
		l.answer(c, l.runs.recall(kind.Recall))
	case *pb.Request_Kill:
		l.answer(c, l.runs.kill(kind.Kill))
	case *pb.Request_Inspect:
		l.answer(c, l.inspect(kind.Inspect))
	case *pb.Request_Configure:
		l.answer(c, l.configure(kind.Configure))
	case *pb.Request_Archive:
		l.answer(c, l.archive(kind.Archive))
	default:
		l.answer(c, invalid(errors.New("the request has no call that this sequencer knows")))
	}
}

// decideForAttempt hears a call only from the logged attempt of a live run.
func (l *Leader) decideForAttempt(c *call) {
	request, attempt := c.request, c.request.Attempt
	r := l.state.runs.bySerial(attempt.GetSerial())
	switch {
	case attempt.GetSerial() == 0 || attempt.Serial >= l.state.runs.nextSerial || r != nil && r.idHash != c.idHash:
		l.answer(c, invalid(errors.New("no such run was accepted")))
	case r == nil:
		l.answer(c, l.runs.answerForOldSerial(request))
	case r.Incarnation != attempt.Incarnation || r.LastMove != attempt.Move || r.orphaned:
		l.answer(c, &pb.Response{Status: pb.Response_FENCED})
	case request.GetFinish() != nil:
		l.answer(c, l.runs.finish(r, request.GetFinish()))
	case request.GetCheck().GetAmend() != nil:
		l.answer(c, l.runs.amend(r, request.GetCheck().Amend))
	case request.GetCheck().GetTurn() != nil:
		l.trains.hear(r, c, request.GetCheck().Turn)
	case request.GetRetry() != nil && attempt.Number+1 == r.attempt() && !r.between():
		l.answer(c, l.scheduler.started(r))
	case attempt.Number != r.attempt() || r.between() && request.GetRetry() == nil:
		l.answer(c, &pb.Response{Status: pb.Response_FENCED})
	case request.GetAddChunk() != nil && int(request.GetAddChunk().Number) < len(r.chunks):
		l.answer(c, &pb.Response{}) // a conflict would say that it had not been logged
	case r.state == breached && request.GetRetry() == nil:
		l.answer(c, breach(r))
	case c.malformed != nil:
		l.answer(c, invalid(c.malformed))
	case request.GetCheck() != nil:
		l.keepMailboxes(r.Tenant, request.GetCheck().OwnMailboxes, inUse)
		if request.GetCheck().LacksSandbox {
			l.scheduler.awaitsSandbox(r)
		}
		l.answer(c, l.validator.check(&c.asks))
	case request.GetRetry().GetLeavesChunks() && !r.between():
		l.answer(c, l.runs.leaveChunks(r, request.GetRetry().Conflicts))
	case request.GetAddChunk() != nil:
		l.answer(c, l.validator.addChunk(r, request.GetAddChunk()))
	case l.validator.preparesImport(r, c):
	case !l.scheduler.deferredByPause(r, c):
		l.scheduler.tryOrWait(r, c)
	}
}

// try decides a call that may have to wait, and returns nil if it must.
func (l *Leader) try(r *run, c *call) *pb.Response {
	switch kind := c.request.Call.(type) {
	case *pb.Request_Submit:
		if r.finished = true; kind.Submit.Shared != nil {
			return l.submitBatch(r, kind.Submit, c)
		}
		return l.submit(r, kind.Submit, c)
	case *pb.Request_Reserve:
		return l.scheduler.extend(r, kind.Reserve, &c.asks)
	}
	return l.scheduler.retry(r, c.request.GetRetry())
}
