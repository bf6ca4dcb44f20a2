package ledger

import (
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestALateCopyOfARefusedCallStartsNoRun(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "t", MaxLiveRuns: 1})
	first, request := c.startAs("t", "first"), c.acceptance("t", "a")
	request.GetAccept().Challenge = 1
	c.send(request).is(pb.Response_REFUSED)
	first.submit(nil).commits()
	c.send(request).is(pb.Response_REFUSED)

	c.failOver()
	request.GetAccept().Challenge = c.send(request).is(pb.Response_WAITING).Challenge
	c.pass(timerPeriod)
	c.failOver()
	challenge := c.send(request).is(pb.Response_WAITING).Challenge
	same(t, c.follower.runs.count, 0)

	request.GetAccept().Challenge = challenge
	c.send(request).ok()
}

func TestALateCopyStartsNoRunOnceItsRefusalIsForgotten(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "t", Paused: true})
	request := c.acceptance("t", "late")
	request.GetAccept().Challenge = 1
	c.send(request).is(pb.Response_REFUSED)
	for i := range 2 * keptRefusals {
		c.send(c.acceptance("t", fmt.Sprint(i))).is(pb.Response_REFUSED)
	}
	c.setTenant(&api.Tenant{Name: "t"})
	request.GetAccept().Challenge = c.send(request).is(pb.Response_WAITING).Challenge
	same(t, c.follower.runs.count, 0)
	c.send(request).ok() // as a caller does that still waits
}

func TestARefusedIDMayBeOfferedAgain(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "t", Paused: true})
	c.send(c.acceptance("t", "a")).is(pb.Response_REFUSED)
	c.setTenant(&api.Tenant{Name: "t"})
	again := c.acceptance("t", "a")
	again.GetAccept().Nonce, again.GetAccept().Challenge = 2, 1
	c.send(again).ok()
}

func TestALateCopyOfAFencedCallStartsNoRun(t *testing.T) {
	c := newCluster(t, Options{})
	beat, request := c.beats[0], c.acceptance("", "a")
	c.stop("w")
	c.pass(2 * runLease)
	c.send(request).is(pb.Response_FENCED)
	beat.First = true // only one that has never heard that it is registered comes back as the same incarnation
	c.beat(beat).ok()
	c.send(request).is(pb.Response_FENCED)
	request.GetAccept().Nonce++
	c.send(request).ok()
}
