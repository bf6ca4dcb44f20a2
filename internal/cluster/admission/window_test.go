package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Two tenants offer twice what a worker can do, in runs that sleep for seconds and do all their work when they wake.
// A third offers one run in each tick.
func TestRunsThatWorkWhenTheyWakeWaitAtTheGate(t *testing.T) {
	const (
		cost               = 5 * time.Millisecond
		perTick            = int(modelCores * TickInterval / cost)
		nap, settled, last = 60 * perTick, 400 * perTick, 1200 * perTick // in turns, each of which works on one run
	)
	c, random := New(Options{Cores: modelCores}), rand.New(rand.NewPCG(1, 0))
	var started, awake []*Ticket
	wakes := map[int][]*Ticket{}
	var turn, done, longestQueue, quietWait int
	offer := func(tenant string) {
		offered := turn
		c.Offer(&Offer{Tenant: tenant, Refuse: func(*pb.Refusal) {}, Start: func(ticket *Ticket) {
			if started = append(started, ticket); tenant == "quiet" && offered > settled {
				quietWait = max(quietWait, turn-offered)
			}
		}})
	}
	for ; turn < last; turn++ {
		offer("a")
		offer("b")
		if turn%perTick == 0 {
			offer("quiet")
			c.Tick()
		}
		for ; len(started) > 0; started = started[1:] {
			at := turn + nap/2 + random.IntN(nap)
			wakes[at] = append(wakes[at], started[0])
			started[0].Idle()
		}
		for _, ticket := range wakes[turn] {
			ticket.Busy()
			if commit := func() { awake = append(awake, ticket) }; ticket.Commit(1, commit) {
				commit()
			}
		}
		if turn == settled {
			done, longestQueue = 0, 0
		}
		if longestQueue = max(longestQueue, len(awake)); len(awake) > 0 {
			first := awake[0]
			awake, done = awake[1:], done+1
			first.Charge(cost)
			first.Landed(time.Duration(len(awake))*cost/modelCores + 1)
			first.Done()
		}
	}
	// Without the gate for commits, 5,000 woken runs queue in the cluster at once.
	if done < (last-settled)*85/100 || longestQueue > 10*perTick || quietWait > nap {
		t.Errorf("%d runs ended in %d turns, %d queued at once, and the quiet tenant waited %d turns", done, last-settled, longestQueue, quietWait)
	}
}

func TestAWorkerWhoseCallsAreSlowIsBehindUntilTheyRecover(t *testing.T) {
	c := New(Options{Cores: modelCores})
	behindAfterCallsOf := func(latency time.Duration) bool {
		for range 100 {
			c.window.observe(latency, false)
			c.Tick()
		}
		return c.Load().Behind
	}
	for _, latency := range []time.Duration{quickCall, 2 * slowCall, quickCall} {
		if got := behindAfterCallsOf(latency); got != (latency > slowCall) {
			t.Fatalf("after calls of %v, behind is %v", latency, got)
		}
	}
}
