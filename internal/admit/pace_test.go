package admit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/pb"
)

// Two tenants offer twice what a worker can do, in runs that sleep for seconds and do all their work when they wake.
// A third offers one run in each tick.
func TestRunsThatWorkWhenTheyWakeStartSteadily(t *testing.T) {
	const (
		cost               = 5 * time.Millisecond
		perTick            = int(modelCores * TickInterval / cost)
		nap, settled, last = 60 * perTick, 400 * perTick, 1200 * perTick // in turns, each of which works on one run
	)
	c, random := New(modelCores, false), rand.New(rand.NewPCG(1, 0))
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
			awake = append(awake, ticket)
		}
		if turn == settled {
			done, longestQueue = 0, 0
		}
		if longestQueue = max(longestQueue, len(awake)); len(awake) > 0 {
			awake[0].Charge(cost)
			awake[0].Done()
			awake, done = awake[1:], done+1
		}
	}
	// With seats alone, 11,000 woken runs queue at once, and the quiet tenant waits half a minute.
	if done < (last-settled)*85/100 || longestQueue > 10*perTick || quietWait > nap {
		t.Errorf("%d runs ended in %d turns, %d queued at once, and the quiet tenant waited %d turns", done, last-settled, longestQueue, quietWait)
	}
}

// Pacing is on and nothing has ended for a while, as after a fault. Runs that hardly sleep are left to the seats.
func TestABacklogOfQuickRunsIsNotPaced(t *testing.T) {
	m := newModel(false)
	m.offer("quick", 200, time.Millisecond)
	for range 20 {
		m.step()
	}
	m.Hold(true)
	m.offer("quick", 1000, time.Millisecond)
	for range 400 {
		m.step()
	}
	m.pacing.on, m.pacing.lastBacklog = true, m.ticks
	m.Hold(false)
	for range 20 {
		m.step()
	}
	if m.done["quick"] != 1200 {
		t.Errorf("a worker that can do 2,000 runs a second did %d in one", m.done["quick"]-200)
	}
}

// A tenant that waits for the budget is first in line, so a budget of almost nothing would hold up those behind it.
func TestPacedSleepersDoNotHoldUpAModestTenant(t *testing.T) {
	m := newModel(false)
	var started []*Ticket
	for tick := range 600 {
		if tick >= 300 {
			m.pacing.on, m.pacing.lastBacklog = true, m.ticks
			m.line("sleepers").overShareUntil = m.ticks + overShareMemory
			for range 8 {
				m.Offer(&Offer{Tenant: "sleepers", Refuse: func(*pb.Refusal) {}, Start: func(ticket *Ticket) { started = append(started, ticket) }})
			}
			for ; len(started) > 0; started = started[1:] {
				started[0].Idle()
			}
		}
		m.offer("modest", 4, time.Millisecond)
		m.step()
	}
	if wait := m.longestWait["modest"]; wait > backlogTicks {
		t.Errorf("the modest tenant waited %d ticks", wait)
	}
}
