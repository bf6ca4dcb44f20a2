package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Runs that have each lost three times take turns at one file, for 25 minutes.
func TestWaitingUsesUpNoTimeLimit(t *testing.T) {
	c := settled(t)
	var waiting []*agent
	for i := range 200 {
		waiting = append(waiting, c.start(fmt.Sprint("w", i)).losing(3))
	}
	landed := 0
	for range 25 * 60 / 10 {
		var holder *agent
		waiting = slices.DeleteFunc(waiting, func(a *agent) bool {
			if turn := a.retry("hot", nil, files("hot")); turn.Response != nil && turn.Status == pb.Response_OK {
				holder = a.began(turn)
			}
			return a == holder
		})
		c.pass(10 * time.Second)
		holder.submit(nil).commits()
		landed++
	}
	for _, a := range waiting {
		same(t, c.reason(a.attempt.Run), "")
	}
	if len(waiting) == 0 || landed == 0 {
		t.Errorf("%d runs had their turn and %d still wait", landed, len(waiting))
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

func TestARunThatWasLetPastHoldersDoesNotStayPromoted(t *testing.T) {
	c := flooded(t)
	c.startAs("other", "holder").losing(4).reserve(files("f0"), nil).ok()
	wide, all := c.start("wide"), manyFiles("f")
	turn := wide.retry("f1", all, all).waits()
	c.flow(1, map[string]int{"flood": 100})
	wide.began(turn)
	c.queue("flood", 0)
	c.pass(5 * time.Minute)
	wide.began(wide.retry("f1", nil, nil)) // a later attempt
	later := c.startAs("other", "later").losing(4)
	later.reserve(files("g"), nil).ok()
	wide.submit(nil, create("g")).waits()
	later.check().ok()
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
	same(t, c.leader.state.tenants[api.DefaultTenant].landed.Waiting, 1)
}
