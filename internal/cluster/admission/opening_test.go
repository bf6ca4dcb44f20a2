package admission

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A coldWorker has one core, and its part of stores that serve one read at a time. Its runs read eleven files in a row,
// think for some seconds, and commit. Time passes in milliseconds.
type coldWorker struct {
	*Controller
	random            *rand.Rand
	now               int
	due               map[int][]func()
	readMs, travelMs  int
	coreFree, stored  int // when the core and the stores have done what they were given
	used              map[string]time.Duration
	landedIn          [60]int // by second
	reading, mostRead int
}

func (w *coldWorker) at(ms int, do func()) {
	ms = max(ms, w.now+1)
	w.due[ms] = append(w.due[ms], do)
}

func (w *coldWorker) compute(tenant string, ms int, then func()) {
	w.coreFree = max(w.coreFree, w.now) + ms
	w.at(w.coreFree, func() {
		w.used[tenant] += time.Duration(ms) * time.Millisecond
		then()
	})
}

func (w *coldWorker) call(t *Ticket, then func()) {
	sent := w.now
	w.stored = max(w.stored, w.now) + w.readMs
	t.Busy()
	w.at(w.stored+w.travelMs, func() {
		t.Answered(time.Duration(w.now-sent) * time.Millisecond)
		t.Idle()
		then()
	})
}

func (w *coldWorker) read(t *Ticket, left int) {
	if left > 0 {
		w.call(t, func() { w.at(0, func() { w.read(t, left-1) }) })
		return
	}
	w.reading--
	t.Slept(0)
	w.at(w.now+int(3300*math.Exp(0.8*w.random.NormFloat64())), func() {
		t.Leave()
		w.call(t, func() {
			t.Done()
			w.landedIn[w.now/1000]++
		})
	})
}

func (w *coldWorker) offer() {
	tenant := fmt.Sprint(w.random.IntN(40))
	w.Offer(&Offer{Tenant: tenant, Sandbox: true, Refuse: func(*pb.Refusal) {}, Start: func(t *Ticket) {
		w.reading++
		w.mostRead = max(w.mostRead, w.reading)
		w.compute(tenant, 20, func() {
			t.Idle()
			t.Computing(0)
			w.read(t, 11)
		})
	}})
}

// playBacklog offers a backlog, and 16 more runs each second.
func playBacklog(seed uint64, backlog, readMs, travelMs int) *coldWorker {
	w := &coldWorker{
		Controller: New(Options{Cores: 1, Sandboxes: 250}), random: rand.New(rand.NewPCG(seed, 0)), readMs: readMs, travelMs: travelMs,
		due: map[int][]func(){}, used: map[string]time.Duration{},
	}
	for range backlog {
		w.offer()
	}
	for ; w.now < 1000*len(w.landedIn); w.now++ {
		if w.random.IntN(1000) < 16 {
			w.offer()
		}
		if w.now%int(TickInterval.Milliseconds()) == 0 {
			w.ShareCPU(func(tenant string) time.Duration { return w.used[tenant] })
			w.Tick()
		}
		for _, do := range w.due[w.now] {
			do()
		}
	}
	return w
}

func (w *coldWorker) landed(from, to int) (count int) {
	for _, runs := range w.landedIn[from:to] {
		count += runs
	}
	return count
}

// The stores serve 21 runs a second. If all the backlog opens at once, about 300 runs read together, and 30 land in those seconds.
func TestABacklogOnSlowStoresLandsAsSoonAsItsFirstRunsHaveThought(t *testing.T) {
	for seed := range uint64(5) {
		if w := playBacklog(seed, 450, 4, 2); w.landed(6, 10) < 55 || w.landed(10, 40) < 560 || w.mostRead > 2*openingsPerCore {
			t.Errorf("seed %d: %d runs read at once, and each second landed %v", seed, w.mostRead, w.landedIn)
		}
	}
}

func TestOpeningInTurnKeepsTheCoreBusyThoughStoresAreFar(t *testing.T) {
	if w := playBacklog(1, 900, 0, 30); w.landed(10, 20) < 450 { // of the 500 that the core can compute
		t.Errorf("each second landed %v", w.landedIn)
	}
}

func TestAttemptsThatNeverOpenKeepOthersWaitingOnlyForAWhile(t *testing.T) {
	c, started := New(Options{Cores: 1, Sandboxes: 250}), map[string][]*Ticket{}
	offer := func(tenant string) {
		c.Offer(&Offer{Tenant: tenant, Sandbox: true, Start: func(ticket *Ticket) { started[tenant] = append(started[tenant], ticket) }})
	}
	pass := func(ticks int) int {
		for range ticks {
			for _, ticket := range started["reader"] {
				ticket.Answered(2 * quickCall)
			}
			c.Tick()
			for _, ticket := range started["reader"] {
				ticket.Computing(0) // it waits for the stores
			}
		}
		return len(started["reader"])
	}
	for range 100 {
		offer("reader")
	}
	first := pass(longestOpening - 1)
	if offer("quiet"); first != openingsPerCore || len(started["quiet"]) != 1 || pass(longestOpening/2) < 2*openingsPerCore-1 {
		t.Errorf("%d runs started at first, %d later, and %d of the quiet tenant's", first, len(started["reader"]), len(started["quiet"]))
	}
}
