package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/known"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A hang is a holder that never ends, with all of a busy tenant's commits parked behind it.
type hang struct {
	aborts    int
	earlier   time.Duration // how long the holder's earlier attempts took
	perSecond int           // how many commits its own tenant lands
	jump      time.Duration // of the clock, as the attempt begins
	failOver  bool          // then too
}

// yieldsWithin reports whether the first parked commit has landed after so many seconds.
func (h hang) yieldsWithin(t *testing.T, seconds int) bool {
	c := settled(t)
	c.setTenant(&api.Tenant{Name: "other"})
	both := map[string]int{"other": h.perSecond, api.DefaultTenant: 30}
	c.flow(10, both)
	held, holder := manyFiles("f"), c.startAs("other", "holder")
	c.flow(int(h.earlier.Seconds()), both)
	c.now = c.now.Add(h.jump)
	if h.failOver {
		c.failOver()
	}
	holder.losing(h.aborts - 1)
	holder.began(holder.retry("f0", held, nil))
	for second := range seconds {
		for i := 30 * second; i < 30*(second+1); i++ {
			c.start(fmt.Sprint("mine", i)).submit(nil, create(fmt.Sprint("f", i%len(held))))
		}
		c.flow(1, map[string]int{"other": h.perSecond})
	}
	return c.ends["mine0"].GetReceipt().GetOutcome() == api.Committed
}

func TestAHungHolderOfASlowTenantStarvesNoOtherForAWindow(t *testing.T) {
	for _, perSecond := range []int{5, 10} {
		if !(hang{aborts: 4, perSecond: perSecond}).yieldsWithin(t, 8) {
			t.Errorf("a holder whose tenant lands %d commits a second did not yield", perSecond)
		}
	}
}

func TestAHolderThatStopsATenantYieldsOnceItIsOverdue(t *testing.T) {
	for _, h := range []hang{{aborts: 4}, {aborts: 5, perSecond: 5}} {
		if !h.yieldsWithin(t, 11) {
			t.Errorf("%+v did not yield after a window", h)
		}
		h.earlier = 7 * time.Second // urgent commits would override a longer run at once
		if h.yieldsWithin(t, 12) || !h.yieldsWithin(t, 18) {
			t.Errorf("%+v did not yield at twice the time of its earlier attempts", h)
		}
	}
}

func TestAHungHolderYieldsThoughNothingElseLands(t *testing.T) {
	for _, h := range []hang{{aborts: 1}, {aborts: 5}} {
		if h.yieldsWithin(t, 9) || !h.yieldsWithin(t, 11) {
			t.Errorf("%+v did not yield after just a window", h)
		}
		if h.earlier = 7 * time.Second; h.yieldsWithin(t, 12) {
			t.Errorf("%+v yielded within twice the time of its earlier attempts", h)
		}
	}
}

func TestARunThatReservesAFewFilesIsAbortedOnlyForAShareThatIsLacking(t *testing.T) {
	setUp := func() (c *cluster, holder *agent, parked *answer) {
		c = settled(t)
		c.setTenant(&api.Tenant{Name: "other"})
		holder = c.startAs("other", "holder").holding(nil, files("a", "b", "c"))
		for _, path := range []string{"a", "b", "c"} {
			parked = c.start(path).submit(nil, put(path)).waits()
		}
		return c, holder, parked
	}

	c, holder, _ := setUp()
	c.pass(9 * time.Second)
	holder.submit(nil).commits()

	c, holder, parked := setUp()
	c.flow(2, map[string]int{"other": 5})
	parked.commits()
	holder.check().is(pb.Response_CONFLICT)
	holder.began(holder.retry("a", nil, files("a", "b", "c"))).submit(nil).commits()

	c, holder, _ = setUp()
	c.pass(11 * time.Second)
	same(t, c.ends["c"].GetReceipt().GetOutcome(), api.Committed)
	holder.check().is(pb.Response_CONFLICT)
	holder.began(holder.retry("a", nil, files("a", "b", "c"))).submit(nil).commits()
}

func TestAJumpOfTheLeadersClockChangesNoHoldersTime(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, -time.Hour} {
		h := hang{aborts: 5, earlier: 7 * time.Second, jump: jump}
		if h.yieldsWithin(t, 12) || !h.yieldsWithin(t, 18) {
			t.Errorf("after a jump of %v, a sixth attempt did not yield at twice the time of its earlier ones", jump)
		}
	}
}

func TestANewLeaderCountsAHoldersEarlierAttempts(t *testing.T) {
	h := hang{aborts: 5, earlier: 7 * time.Second, failOver: true}
	if h.yieldsWithin(t, 12) || !h.yieldsWithin(t, 18) {
		t.Error("a sixth attempt did not yield at twice the time of its earlier ones")
	}
}

// No other tenant lands anything, so these commits are nobody's share. They would wait for 3 s.
func TestKnownAWideHolderIsKilledOnAnIdleCluster(t *testing.T) {
	c := settled(t)
	c.setTenant(&api.Tenant{Name: "wide"})
	c.startAs("wide", "holder").holding(nil, manyFiles("f"))
	for i := range fewestWaiting {
		c.start(fmt.Sprint("r", i)).submit(nil, create(fmt.Sprint("f", i))).waits()
	}
	c.pass(3 * time.Second)
	known.Issue(t, c.reason("holder") == "", c.reason("holder"))
}
