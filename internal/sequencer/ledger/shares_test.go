package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/fairqueue"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

func TestABurstAfterAStallDoesNotHideAnIdleHolder(t *testing.T) {
	const perSecond, stalled = 30, 15
	for name, interrupt := range map[string]func(*cluster){"a new leader": (*cluster).failOver, "the same leader": func(*cluster) {}} {
		t.Run(name, func(t *testing.T) {
			c, runs := newCluster(t, Options{}), 0
			c.setTenant(&api.Tenant{Name: "hog"})
			next := func() *answer {
				runs++
				return c.start(fmt.Sprint("r", runs)).submit(nil, create(fmt.Sprint("f", runs)))
			}
			flow := func(seconds int) {
				for range seconds * perSecond {
					next().commits()
					c.pass(time.Second / perSecond)
				}
			}
			flow(20)
			c.pass(stalled * time.Second)
			interrupt(c)
			for range stalled * perSecond {
				next().commits()
			}
			flow(4)

			c.startAs("hog", "hog").holding([]keys.Key{keys.Tree("")}, nil)
			for range 200 { // so many are live that the tenant does not look stopped
				runs++
				c.start(fmt.Sprint("thinking", runs))
			}
			parked := 0
			for ; c.reason("hog") == "" && parked < 10*perSecond; parked++ {
				next()
				c.pass(time.Second / perSecond)
			}
			// The worst window is the one that ends now.
			asked := map[bool]int{true: (stalled+4)*perSecond + parked, false: 10 * perSecond}[4*perSecond+parked < 10*perSecond]
			if 5*parked >= asked {
				t.Errorf("the idle holder held back %d of the %d commits of a window", parked, asked)
			}
		})
	}
}

func TestANewLeaderSoonJudgesWhatWasParkedBeforeIt(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "hog"})
	c.startAs("hog", "hog").holding([]keys.Key{keys.Tree("")}, nil)
	var held []*agent
	for i := range 2 * fewestWaiting {
		held = append(held, c.start(fmt.Sprint("r", i)))
	}
	c.failOver()
	for i, a := range held {
		a.submit(nil, create(fmt.Sprint("f", i))).waits()
	}
	c.pass(time.Second / 2)
	same(t, c.reason("hog"), api.ReasonFairness)
}

func TestLeadersThatFallOneAfterAnotherDoNotSpareAnIdleHolder(t *testing.T) {
	for parked, want := range map[int]string{2 * fewestWaiting: api.ReasonFairness, fewestWaiting - 1: ""} {
		c := newCluster(t, Options{})
		c.setTenant(&api.Tenant{Name: "hog"})
		c.startAs("hog", "hog").holding([]keys.Key{keys.Tree("")}, nil)
		var held []*agent
		for i := range parked {
			held = append(held, c.start(fmt.Sprint("r", i)))
		}
		for term := 0; term < 3 && c.reason("hog") == ""; term++ {
			c.failOver()
			c.pass(fairqueue.Step / 2)
			for i, a := range held {
				a.submit(nil, create(fmt.Sprint("f", i))).waits()
			}
			c.pass(fairqueue.Step * 3 / 4)
		}
		same(t, c.reason("hog"), want)
	}
}
