package ledger

import (
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (a *agent) interrupt() *answer {
	return a.call(&pb.Request{Call: &pb.Request_Retry{Retry: &pb.Retry{Interrupted: true}}})
}

func TestInterruptionsAreNoAbortsAndLeaveTheRestart(t *testing.T) {
	c := newCluster(t, Options{})
	a := c.startRestartable("a", 0)
	for range 7 {
		a.interrupt().ok() // its answer is lost
		c.failOver()
		a.began(a.interrupt())
	}
	c.rebootWorker()
	a = c.restart("a")
	a.began(a.interrupt())
	a.began(a.retry("x", files("x"), nil))
	receipt := a.submit(nil, create("y")).commits()
	same(t, fmt.Sprintln(receipt.Attempts, receipt.Interruptions, receipt.ConflictAborts), "11 8 1\n")
}

func TestAnAttemptThatReservesIsNotInterrupted(t *testing.T) {
	c := newCluster(t, Options{})
	a := c.start("a").holding(nil, files("x"))
	a.began(a.interrupt())
	c.start("rival").submit(nil, create("x")).waits()
	same(t, a.submit(nil, create("x")).commits().Attempts, 1)
}

func TestOnlyALaterTryOfTheSameImportTakesItOver(t *testing.T) {
	c := newCluster(t, Options{})
	send := func(try uint32, digest uint64) (*agent, *answer) {
		return c.acceptWith("load", func(accept *pb.Accept) { accept.Try, accept.Digest = try, digest })
	}
	last, accepted := send(1, testDigest)
	last.began(accepted)
	for try := uint32(3); try < 9; try += 2 {
		last.chunk(0, create("x")).ok()
		c.failOver()
		_, stranger := send(try, testDigest+1)
		stranger.is(pb.Response_DUPLICATE)
		next, accepted := send(try, testDigest)
		next.began(accepted).holding(nil, nil)
		_, late := send(try-1, testDigest)
		late.is(pb.Response_DUPLICATE)
		last.submit(nil, create("y")).is(pb.Response_ENDED)
		last = next
	}
	last.submit(nil, create("x"), create("y")).commits()
}

func TestAnImportThatIsSentAgainWhileItIsPublishedLandsOnlyItsLastTry(t *testing.T) {
	c := newCluster(t, Options{ImportStep: 4})
	send := func(try uint32) *agent {
		a, accepted := c.acceptWith("load", func(accept *pb.Accept) { accept.Try, accept.Digest = try, testDigest })
		return a.began(accepted)
	}
	reader, first := c.start("reader"), send(1)
	const chunks = 50
	for number := range uint32(chunks) {
		first.chunk(number, create(fmt.Sprint("old/", number))).ok()
	}
	published := first.beginPublishing(chunks)
	second := send(2).holding(nil, nil)
	published.is(pb.Response_ENDED)
	same(t, len(c.leader.state.changed.watches)+len(c.leader.state.dirs.watchers), 0)

	second.chunk(0, create("old")).ok() // the first try made no directory
	same(t, second.submitAll(&pb.Submit{Commit: &pb.Commit{Chunks: 1}}).commits().Version, 1)
	reader.check(files("old/0")...).ok()
}
