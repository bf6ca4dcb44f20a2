package ledger

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const testAge = 64 * time.Second

func (c *cluster) retainAge(age time.Duration) {
	c.configure(&pb.Configure{KeepVersions: new(uint64(0)), KeepSeconds: uint64(age / time.Second)}).ok()
	c.pass(2 * sweepPeriod)
}

// byAge has ten versions from before the age is set.
func byAge(t *testing.T) *cluster {
	c := newCluster(t, Options{})
	c.commitSome(10)
	c.retainAge(testAge)
	return c
}

func TestNoWrongClockFreesAVersionEarly(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"the clock jumps ahead": func(c *cluster) { c.now = c.now.AddDate(1, 0, 0) },
		"the next leader is ahead": func(c *cluster) {
			c.now = c.now.AddDate(1, 0, 0)
			c.failOver()
		},
		"the next leader is behind": func(c *cluster) {
			c.now = c.now.AddDate(-1, 0, 0)
			c.failOver()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := byAge(t)
			c.commitSome(10)
			fault(c)
			c.pass(testAge / 2)
			same(t, c.follower.marks.Horizon, 0)
			c.commitSome(5)
			c.pass(testAge * 3 / 4)
			same(t, c.follower.marks.Horizon, 20)
		})
	}
}

func TestAgingGoesOnAcrossFailoversAndThenLeavesTheLogIdle(t *testing.T) {
	c := byAge(t)
	c.commitSome(10)
	same(t, c.follower.marks.Horizon, 0)
	for range 10 {
		c.failOver()
		c.pass(testAge / 8)
	}
	same(t, c.follower.marks.Horizon, 19)
	c.pass(2 * endedMemory)
	idle := c.index
	c.pass(testAge)
	same(t, c.index, idle)
}

func TestVersionsFromBeforeAnAgeWasSetAgeFromThen(t *testing.T) {
	c := newCluster(t, Options{})
	c.commitSome(10)
	c.now = c.now.AddDate(1, 0, 0)
	c.pass(sweepPeriod)
	c.retainAge(testAge)
	c.commitSome(5)
	c.pass(testAge * 3 / 4)
	same(t, c.follower.marks.Horizon, 0)
	c.pass(testAge / 2)
	same(t, c.follower.marks.Horizon, 14)
}

func TestAnotherAgeKeepsTheTimeThatWasCounted(t *testing.T) {
	c := byAge(t)
	c.retainAge(4 * testAge)
	c.pass(2 * testAge)
	c.commitSome(5)
	same(t, c.follower.marks.Horizon, 0)
	c.retainAge(testAge)
	same(t, c.follower.marks.Horizon, 10)
}
