package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// longLoser starts a run that works for a minute, and then loses some times.
func (c *cluster) longLoser(id string, aborts int, lose func(*agent) *answer) *agent {
	c.Helper()
	a := c.start(id)
	c.pass(time.Minute)
	for range aborts {
		a.began(lose(a))
	}
	return a
}

func loseBroadly(a *agent) *answer { return a.retry("f0", manyFiles("f"), nil) }

func TestAnUrgentCommitOverridesALongRunHoweverItHolds(t *testing.T) {
	for name, holder := range map[string]struct {
		aborts int
		lose   func(*agent) *answer
	}{
		"it read all at once":     {1, loseBroadly},
		"it has its turn":         {1, func(a *agent) *answer { return a.retry("f0", files("f0"), files("f0")) }},
		"a fifth attempt":         {4, func(a *agent) *answer { return a.retry("f0", files("f0"), nil) }},
		"a fifth attempt, by age": {4, func(a *agent) *answer { return a.loseInSteps(files("f0"), nil) }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, Options{})
			a := c.longLoser("holder", holder.aborts, holder.lose)
			a.reserve(files("f0"), nil).ok()
			c.start("urgent").submit(nil, put("f0")).commits()
			a.submit(files("f0")).is(pb.Response_CONFLICT)
		})
	}
}

func TestAnUrgentCommitWaitsForTheTokenAndForARunThatAskedToReserve(t *testing.T) {
	c := newCluster(t, Options{})
	c.start("asked").holding(nil, files("reserved"))
	same(t, c.longLoser("last", 5, loseBroadly).start.Token, true)
	c.start("first").submit(nil, put("f0")).waits()
	c.start("second").submit(nil, put("reserved")).waits()
}

func TestAStreamOfShortCommitsWaitsForLongRuns(t *testing.T) {
	c := newCluster(t, Options{})
	meet := func(round int) bool {
		holder := c.longLoser(fmt.Sprint("holder-", round), 1, loseBroadly)
		landed := c.start(fmt.Sprint("short-", round)).submit(nil, put("f0")).Response != nil
		c.send(&pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Run: holder.attempt.Run}}})
		return landed
	}
	for round := range 8 {
		same(t, meet(round), round < 6)
	}
	c.pass(10 * time.Minute)
	same(t, meet(8), true)
}

func TestABroadRunShowsThatItEndsBeforeItTakesTheToken(t *testing.T) {
	c := newCluster(t, Options{})
	same(t, c.longLoser("broad", 3, loseBroadly).start.MustFinish, true)
}
