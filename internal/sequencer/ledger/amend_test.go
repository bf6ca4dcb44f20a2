package ledger

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const heirIncarnation = 500

// move has the worker "heir" ask for an agent's run.
func (a *agent) move(number uint32) (*agent, *answer) {
	_, answer := a.acceptWith(a.attempt.Run, func(accept *pb.Accept) {
		accept.Node, accept.Incarnation, accept.Nonce = "heir", heirIncarnation, uint64(number)
		accept.Restart, accept.Move = true, &pb.Move{Attempt: a.attempt, Number: number}
	})
	heir := *a
	heir.attempt = a.attempt.CloneVT()
	heir.attempt.Incarnation, heir.attempt.Move = heirIncarnation, number
	return &heir, answer
}

func (a *agent) amend(amend *pb.Amend) *answer {
	return a.call(&pb.Request{Call: &pb.Request_Check{Check: &pb.Check{Amend: amend}}})
}

func TestAMovedRunKeepsItsAttemptAndWhatItHolds(t *testing.T) {
	c := newCluster(t, Options{})
	c.boot("heir", roleWorker, heirIncarnation)
	old := c.start("a").holding(nil, files("x"))
	heir, answer := old.move(1)
	same(t, answer.ok().Start.Serial, old.attempt.Serial)
	c.failOver()
	old.amend(&pb.Amend{ClosedMove: 1}).is(pb.Response_FENCED)
	old.submit(nil, create("x")).is(pb.Response_FENCED)

	c.rebootWorker()
	rival := c.start("rival").submit(nil, create("x")).waits()
	receipt := heir.submit(nil, create("x")).commits()
	same(t, receipt.Worker, "heir")
	same(t, receipt.Attempts, 1)
	rival.is(pb.Response_CONFLICT)
}

func TestAMoveThatWasClosedNeverHappens(t *testing.T) {
	c := newCluster(t, Options{})
	c.boot("heir", roleWorker, heirIncarnation)
	old := c.start("a")
	old.amend(&pb.Amend{ClosedMove: 1}).ok()
	c.failOver()
	_, late := old.move(1)
	late.is(pb.Response_DUPLICATE)
	old.check().ok()

	_, second := old.move(2)
	second.ok()
	c.stop("heir")
	c.pass(11 * time.Second)
	same(t, c.reason("a"), api.ReasonWorkerLost)
}

func TestALateAmendmentUndoesNothing(t *testing.T) {
	c := newCluster(t, Options{})
	a := c.start("a").holding(nil, files("x"))
	a.amend(&pb.Amend{TimeoutMs: 60_000, Snapshot: "second", SnapshotSerial: 9}).ok()
	c.failOver()
	same(t, a.amend(&pb.Amend{TimeoutMs: 1000, Snapshot: "first", SnapshotSerial: 8}).ok().Start.Snapshot, "second")
	c.pass(holderSlack + 50*time.Second)
	a.check().ok()
	c.pass(20 * time.Second)
	same(t, c.reason("a"), api.ReasonTimeLimit)
}

func TestARunThatMovesBackIsFencedFromItsFirstExecution(t *testing.T) {
	c := newCluster(t, Options{})
	c.boot("heir", roleWorker, heirIncarnation)
	first := c.start("a")
	second, answer := first.move(1)
	answer.ok()
	third, answer := c.acceptWith("a", func(accept *pb.Accept) {
		accept.Restart, accept.Move = true, &pb.Move{Attempt: second.attempt, Number: 2}
	})
	third.began(answer).attempt.Move = 2
	first.amend(&pb.Amend{ClosedMove: 1}).is(pb.Response_FENCED)
	first.submit(nil, create("x")).is(pb.Response_FENCED)
	_, answer = first.move(3)
	answer.is(pb.Response_DUPLICATE)
	third.submit(nil, create("x")).commits()
}
