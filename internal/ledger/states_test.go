package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/pb"
)

// A tenant has 100 runs that each lost four times. It is over its share, and its holders sometimes park another's commit.
func TestWaitingUsesUpNoTimeLimit(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	ask := func(a *agent, path string) *answer {
		return a.call(&pb.Request{Call: &pb.Request_Retry{Retry: &pb.Retry{
			Conflicts: []*api.Conflict{{Path: path}}, Footprint: &pb.Footprint{Reads: files(path)}, OverShare: true}}})
	}
	var waiting []*agent
	for i := range 200 {
		waiting = append(waiting, c.startAs("flood", fmt.Sprint("w", i)).losing(3))
	}
	landed, victims := 0, 0
	for second := 0; second < 25*60; second += 2 {
		var rest []*agent
		for _, a := range waiting {
			if c.ends[a.attempt.Run] != nil {
				continue
			}
			path := "p" + a.attempt.Run
			if ans := ask(a, path); ans.Response != nil && ans.Status == pb.Response_OK {
				a.began(ans)
				victims++
				v := c.start(fmt.Sprint("v", victims)).submit(nil, create(path))
				a.submit(nil).commits()
				v.commits()
				landed++
			} else {
				rest = append(rest, a)
			}
		}
		waiting = rest
		c.pass(2 * time.Second)
	}
	killed := 0
	var sample *api.Receipt
	for _, end := range c.ends {
		if end.Receipt.Reason == api.ReasonTimeLimit {
			killed, sample = killed+1, end.Receipt
		}
	}
	t.Logf("landed %d, killed %d: %s", landed, killed, sample.GetDetail())
	if killed > 0 {
		t.Error("waiting used up the time limit")
	}
}

func TestAPauseUsesUpNoTimeLimit(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "red"})
	a := c.startAs("red", "done")
	c.setTenant(&api.Tenant{Name: "red", Paused: true})
	a.submit(nil, create("x")).waits()
	c.pass(21 * time.Minute)
	if r := c.ends["done"].GetReceipt(); r != nil {
		t.Errorf("%s %s: %s", r.Outcome, r.Reason, r.Detail)
	}
}

func TestPromotionEndsWithTheAttempt(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	c.start("holder").holding(files("f0"), nil)
	wide, all := c.start("wide"), manyFiles("f")
	turn := wide.began(wide.retry("f1", all, all)).reserve(all, all)
	c.backlog("flood")
	turn.ok()
	c.pass(5 * time.Minute)
	wide.began(wide.retry("f1", nil, nil)) // a later attempt
	later := c.start("later").holding(files("g"), nil)
	wide.submit(nil, create("g"))
	if r := later.check(); r.Status == pb.Response_CONFLICT {
		t.Errorf("saturated=%v, yet a one-file commit aborted a holder", c.leader.saturated())
	}
}

func TestAParkedCommitIsChargedOnce(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	c.startAs("flood", "holder").holding(files("a"), nil)
	v := c.start("victim")
	for range 10 {
		v.submit(nil, create("a"))
		c.pass(holdCalls + timerPeriod)
	}
	if debt := c.leader.state.tenants["flood"].debt; debt > landedPerParked {
		t.Errorf("one parked commit made a debt of %v", debt)
	}
}
