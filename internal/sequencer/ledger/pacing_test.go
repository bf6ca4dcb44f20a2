package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// slowRuns has a tenant with a backlog land a few runs a second that each last for seconds, and returns more that are ready to commit.
func slowRuns(t *testing.T, options Options, perSecond int) (c *cluster, ready []*agent) {
	c = newCluster(t, options)
	c.setTenant(&api.Tenant{Name: "rival"})
	c.queue(api.DefaultTenant, 1000)
	const length = 4
	for i := range 30 * perSecond {
		if ready = append(ready, c.start(fmt.Sprint("r", i))); len(ready) > length*perSecond {
			ready[0].submit(nil)
			ready = ready[1:]
		}
		if i%(8*perSecond) == 0 {
			c.startAs("rival", fmt.Sprint("rival", i)).submit(nil).commits()
		}
		c.pass(time.Second / time.Duration(perSecond))
	}
	return c, ready
}

// held submits a commit that goes into the buffer, and asks again as a worker does.
func (a *agent) held(path string) *answer {
	a.Helper()
	a.submit(nil, create(path)).is(pb.Response_WAITING)
	return a.submit(nil, create(path)).waits()
}

func TestAClumpOfCommitsIsHeldAndValidatedAgain(t *testing.T) {
	c, ready := slowRuns(t, Options{}, 2)
	stale, killed, current := ready[0].held("a"), ready[1].held("b"), ready[2].held("c")
	c.setTenant(&api.Tenant{Name: "prompt"})
	c.startAs("prompt", "prompt").submit(nil, create("a")).commits()
	c.send(&pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Run: ready[1].attempt.Run}}})
	same(t, killed.is(pb.Response_ENDED).Receipt.Outcome, api.Killed)
	c.queue(api.DefaultTenant, 0)
	c.pass(time.Second)
	stale.is(pb.Response_CONFLICT)
	if receipt := current.commits(); receipt.LevelledUs == 0 || receipt.LevelledUs != receipt.ParkedUs {
		t.Errorf("got %v", receipt)
	}
}

func TestACommitIsHeldOnlySoLong(t *testing.T) {
	c, ready := slowRuns(t, Options{}, 2)
	ready[0].held("a")
	c.pass(longestHold + time.Second/2)
	same(t, c.ends[ready[0].attempt.Run].GetReceipt().GetOutcome(), api.Committed)
}

func TestWhatIsNeverHeld(t *testing.T) {
	_, ready := slowRuns(t, Options{}, 2)
	ready[0].holding(nil, files("awaited")).submit(nil, create("awaited")).commits()
	ready[1].submitAll(&pb.Submit{Commit: &pb.Commit{}, Receipt: &api.Receipt{WaitedUs: promptUs - 1}}).commits()
	ready[2].submitAll(&pb.Submit{Commit: &pb.Commit{}, Receipt: &api.Receipt{WaitedUs: promptUs}}).is(pb.Response_WAITING)
	drained, ready := slowRuns(t, Options{}, 2)
	drained.queue(api.DefaultTenant, 0)
	drained.pass(time.Second)
	ready[0].submitAll(&pb.Submit{Commit: &pb.Commit{}, Receipt: &api.Receipt{WaitedUs: promptUs}}).commits()
	alone, ready := slowRuns(t, Options{}, 2)
	alone.pass(2 * longestHold)
	ready[0].submit(nil).commits()
	for options, perSecond := range map[Options]int{{FirstComeFirstServed: true}: 2, {}: 25} {
		_, ready = slowRuns(t, options, perSecond)
		for _, a := range ready {
			a.submit(nil).commits()
		}
	}
}

func TestARunThatLosesInStockAndComesBackLandsOnce(t *testing.T) {
	c, ready := slowRuns(t, Options{}, 2)
	a := ready[0]
	a.submit(nil, create("a")).is(pb.Response_WAITING)
	c.setTenant(&api.Tenant{Name: "prompt"})
	c.startAs("prompt", "prompt").submit(nil, create("a")).commits()
	a.submit(nil, create("a")).is(pb.Response_CONFLICT)
	again := a.began(a.retry("a", nil, nil)).held("b")
	c.queue(api.DefaultTenant, 0)
	c.pass(time.Second)
	again.commits()
}

func TestACommitThatMustFollowItsSearchesIsNotHeldAgain(t *testing.T) {
	c, ready := slowRuns(t, Options{}, 2)
	searcher := ready[0]
	searcher.searched(searcher.fork, 0).is(pb.Response_WAITING)
	c.setTenant(&api.Tenant{Name: "prompt"})
	c.startAs("prompt", "prompt").submit(nil, put("d/prompt")).commits()
	c.pass(longestHold + time.Second/2)
	head := searcher.searched(searcher.fork, 0).is(pb.Response_SEARCH_AGAIN).Head
	searcher.searched(head, 50).commits()
}
