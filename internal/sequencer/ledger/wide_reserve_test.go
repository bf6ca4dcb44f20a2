package ledger

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
)

// The other tenant has landed all but two of some 250 commits in the window, so its share is in no danger.
func TestAWideReserveIsNotKilledForTwoCommits(t *testing.T) {
	for _, backlog := range []int{0, 1000} {
		c := settled(t)
		c.setTenant(&api.Tenant{Name: "wide"})
		c.queue("wide", backlog)
		c.flow(10, map[string]int{api.DefaultTenant: 30})
		c.startAs("wide", "holder").holding(nil, manyFiles("f"))
		c.start("first").submit(nil, create("f0")).waits()
		c.start("second").submit(nil, create("f1")).waits()
		c.pass(1500 * time.Millisecond)
		same(t, c.reason("holder"), "")
	}
}
