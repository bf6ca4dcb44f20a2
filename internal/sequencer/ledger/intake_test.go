package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (a *agent) enqueue(request *pb.Request) *answer {
	request.Tenant, request.Attempt = a.tenant, a.attempt
	return a.cluster.enqueue(request)
}

func TestRunsUnderWayGoBeforeTheirOwnTenantsNewOnes(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	old := c.startAs("flood", "old")
	var last *answer
	for i := range 10_000 {
		last = c.enqueue(c.acceptance("flood", fmt.Sprint("new", i)))
	}
	commit := old.enqueue(&pb.Request{Call: &pb.Request_Submit{Submit: &pb.Submit{Commit: &pb.Commit{}}}})
	cancel := c.acceptance("flood", "cancelled")
	cancel.GetAccept().Killed = true
	cancelled, quiet := c.enqueue(cancel), c.enqueue(c.acceptance("", "quiet"))
	c.flushOnce()
	commit.commits()
	cancelled.is(pb.Response_ENDED)
	quiet.ok()
	last.waits()
	c.flush()
	last.ok()
}

func TestANewRunIsRefusedOnlyAfterItsTenantHasHadItsShareForLong(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	request := c.acceptance("flood", "more")
	more := c.enqueue(request)
	round := func() {
		c.enqueue(&pb.Request{Tenant: "flood", Call: &pb.Request_Inspect{Inspect: &pb.Inspect{Runs: flushWork}}}) // it fills a flush
		c.now = c.now.Add(timerPeriod)
		c.enqueue(&pb.Request{Call: &pb.Request_Heartbeat{Heartbeat: c.beats[0]}})
		c.flushOnce()
	}
	for range 10 * time.Second / timerPeriod {
		round()
	}
	more.waits()
	for range 3 {
		round()
	}
	same(t, more.is(pb.Response_REFUSED).Refusal.Quota, api.QuotaShare)
	c.send(request).is(pb.Response_REFUSED)
	c.start("quiet")
}

func TestAFullQueueSendsBackOnlyItsOwnTenantsCalls(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	head := func(tenant string) *answer {
		return c.enqueue(&pb.Request{Tenant: tenant, Call: &pb.Request_GetHead{}})
	}
	for range laneCalls - 1 {
		head("flood")
	}
	last, tooMany, quiet := head("flood"), head("flood"), head(api.DefaultTenant)
	c.flush()
	last.ok()
	tooMany.is(pb.Response_WAITING)
	quiet.ok()
}

func TestALongLineIsSentBackALittleAtATime(t *testing.T) {
	c := newCluster(t, Options{})
	c.start("holder").holding(nil, files("n"))
	var parked []*answer
	for i := range 3 * askAgainAtOnce {
		parked = append(parked, c.start(fmt.Sprint("r", i)).submit(nil, create("n")))
	}
	c.pass(holdCalls)
	parked[0].is(pb.Response_WAITING)
	parked[askAgainAtOnce].waits()
	c.pass(holdCalls)
	parked[len(parked)-1].is(pb.Response_WAITING)
}

func TestAKillOfManyRunsTakesSeveralBatchesAndLetsNoneLand(t *testing.T) {
	for _, failOver := range []bool{false, true} {
		c := newCluster(t, Options{})
		c.setTenant(&api.Tenant{Name: "other"})
		c.start("holder").holding(nil, files("n"))
		bystander := c.startAs("other", "bystander")
		for i := range 2 * killedAtOnce {
			c.enqueue(c.acceptance("", fmt.Sprint("r", i)))
		}
		c.flush()
		c.start("parked").submit(nil, create("n")).waits()
		request := &pb.Request{Fence: &pb.Fence{Subject: "all", Position: c.index}, Call: &pb.Request_Kill{Kill: &pb.Kill{Tenant: api.DefaultTenant}}}
		kill := c.enqueue(request)
		for len(c.ends) == 0 {
			c.flushOnce()
		}
		kill.waits()
		if failOver {
			c.failOver()
			kill = c.enqueue(request)
		}
		c.flush()
		kill.ok()
		same(t, len(c.ends), 2*killedAtOnce+2)
		same(t, c.reason("parked"), api.ReasonKill)
		bystander.submit(nil, create("b")).commits()

		later := c.start("later")
		c.send(request).is(pb.Response_SUPERSEDED)
		later.submit(nil, create("n")).commits()
	}
}
