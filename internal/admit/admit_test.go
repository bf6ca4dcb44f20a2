package admit

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/pb"
)

// A model is a worker whose only resource serves busy runs in order of arrival, and cannot tell tenants apart.
type model struct {
	*Controller
	work          time.Duration // what the resource can still do in this tick
	queue         []*modelRun
	done, refused map[string]int
	longestWait   map[string]int // in ticks
	longestQueue  int
}

type modelRun struct {
	tenant  string
	cost    time.Duration
	offered int
	ticket  *Ticket
}

const modelCores = 2

func newModel(fifo bool) *model {
	return &model{Controller: New(modelCores, fifo), done: map[string]int{}, refused: map[string]int{}, longestWait: map[string]int{}}
}

func (m *model) offer(tenant string, count int, cost time.Duration) {
	for range count {
		run := &modelRun{tenant: tenant, cost: cost, offered: m.ticks}
		m.Offer(&Offer{
			Tenant: tenant,
			Refuse: func(*pb.Refusal) { m.refused[tenant]++ },
			Start: func(ticket *Ticket) {
				run.ticket, m.queue = ticket, append(m.queue, run)
				m.longestQueue = max(m.longestQueue, len(m.queue))
			},
		})
	}
}

// step passes one tick, in which the resource does 100 ms of work.
func (m *model) step() {
	for m.work += modelCores * TickInterval; m.work > 0 && len(m.queue) > 0; {
		run := m.queue[0]
		m.queue, m.work = m.queue[1:], m.work-run.cost
		m.done[run.tenant]++
		m.longestWait[run.tenant] = max(m.longestWait[run.tenant], m.ticks-run.offered)
		run.ticket.Charge(run.cost)
		run.ticket.Done()
	}
	m.work = min(m.work, 0)
	m.Tick()
}

func TestAFloodTakesOnlyWhatIsLeftUnlessServedInOrderOfArrival(t *testing.T) {
	for _, floodCost := range []time.Duration{time.Millisecond, 5 * time.Millisecond} {
		for _, fifo := range []bool{false, true} {
			m := newModel(fifo)
			m.SetWeight("quiet", 3)
			const ticks = 600
			for range ticks {
				m.offer("noisy", 250, floodCost)
				m.offer("quiet", 60, time.Millisecond)
				m.step()
			}
			unharmed := m.refused["quiet"] == 0 && m.done["quiet"] > 59*ticks && m.longestWait["quiet"] <= 3
			if unharmed == fifo {
				t.Errorf("FIFO %v, flood of %v: done %v, refused %v, longest waits %v", fifo, floodCost, m.done, m.refused, m.longestWait)
			}
			used := time.Duration(m.done["quiet"])*time.Millisecond + time.Duration(m.done["noisy"])*floodCost
			seats := m.seats
			if fifo { // all tenants are then one
				seats *= unhurriedSeats
			}
			if used < ticks*modelCores*TickInterval*99/100 || m.longestQueue > seats || m.waiting > m.maxWaiting+60 {
				t.Errorf("FIFO %v: the resource worked %v with a queue of %d, and %d runs wait", fifo, used, m.longestQueue, m.waiting)
			}
		}
	}
}

func TestBusyTenantsShareByCostAndWeight(t *testing.T) {
	m := newModel(false)
	m.SetWeight("costly", 2)
	for range 200 {
		m.offer("cheap", 200, time.Millisecond)
		m.offer("costly", 200, 8*time.Millisecond)
		m.step()
	}
	if ratio := float64(8*m.done["costly"]) / float64(m.done["cheap"]); ratio < 1.9 || ratio > 2.1 {
		t.Errorf("with twice the weight, a tenant got %.2f times the work", ratio)
	}
}

func TestAnAttemptIsPaidForInAdvanceAtTheCostOfOneAttempt(t *testing.T) {
	const attempt = 3 * time.Millisecond
	c := New(1, false)
	var last *Ticket
	for range 200 {
		c.Offer(&Offer{Tenant: "red", Start: func(ticket *Ticket) { last = ticket }})
		last.Charge(attempt)
		last.Again()
		last.Charge(attempt)
		last.Done()
	}
	if last.paid > 2*attempt {
		t.Errorf("%v was paid in advance for two attempts of %v", last.paid, attempt)
	}
}

func TestAStallGetsNobodyRefused(t *testing.T) {
	m := newModel(false)
	for tick := range 1000 {
		m.offer("quiet", 60, time.Millisecond)
		if tick < 100 {
			m.Tick()
		} else {
			m.step()
		}
	}
	if m.refused["quiet"] > 0 || m.done["quiet"] != 60_000 {
		t.Errorf("after a stall of 5 s, %d runs were refused and %d done", m.refused["quiet"], m.done["quiet"])
	}
}

// The worker does two of these runs in a tick, so the burst takes 15 s to clear.
func TestABurstIsRefusedForItsWaitOnlyIfItIsNotBeingWorkedOff(t *testing.T) {
	for perTick, refused := range map[int]bool{1: false, 3: true} {
		m := newModel(false)
		m.offer("late", 600, 50*time.Millisecond)
		for range 3 * maxWaitTicks {
			m.offer("late", perTick, 50*time.Millisecond)
			m.step()
		}
		if m.refused["late"] > 0 != refused || m.longestWait["late"] <= maxWaitTicks {
			t.Errorf("with %d more in each tick, %d were refused, and one waited %d ticks", perTick, m.refused["late"], m.longestWait["late"])
		}
	}
}

func TestSleepingRunsHoldNoSeat(t *testing.T) {
	m := newModel(false)
	m.offer("sleepy", 1000, 0)
	for i := 0; i < len(m.queue); i++ {
		m.queue[i].ticket.Idle()
	}
	if waiting, seated := m.Load(); waiting != 0 || seated != 0 {
		t.Fatalf("%d runs wait, with %v of the seats taken", waiting, seated)
	}
	for _, run := range m.queue {
		run.ticket.Busy()
	}
	m.offer("late", 1, 0)
	if waiting, _ := m.Load(); waiting != 1 {
		t.Error("a run started while the woken ones had every seat")
	}
}

func TestRunsThatStayBusyHoldBackOnlyTheirOwnTenant(t *testing.T) {
	m := newModel(false)
	m.offer("spinning", 1000, 0)
	for range 2 * maxWaitTicks {
		m.Tick()
	}
	spinning := len(m.queue)
	m.offer("quiet", 1, 0)
	if spinning != tenantOverrun*m.seats || len(m.queue) != spinning+1 || m.refused["spinning"] > 0 {
		t.Fatalf("%d spinning runs started and %d others, and %v were refused", spinning, len(m.queue)-spinning, m.refused)
	}
	m.queue[0].ticket.Done()
	if len(m.queue) != spinning+2 {
		t.Error("a run that ended let no other in")
	}
}

func TestOnlyATenantWhoseRunsWaitIsOverItsShare(t *testing.T) {
	m := newModel(false)
	m.offer("quiet", 1, time.Millisecond)
	m.offer("noisy", 1, time.Millisecond)
	quiet, noisy := m.queue[0].ticket, m.queue[1].ticket
	for range 2 * backlogTicks {
		m.offer("noisy", 500, time.Millisecond)
		m.offer("quiet", 10, time.Millisecond)
		m.step()
	}
	if quiet.OverShare() || !noisy.OverShare() {
		t.Errorf("over their shares: quiet %v, noisy %v", quiet.OverShare(), noisy.OverShare())
	}
}

func TestAFloodIsRestrainedOnlyWhileOthersCommitSlowly(t *testing.T) {
	m := newModel(false)
	flood := m.line("noisy")
	m.offer("quiet", 1, time.Millisecond)
	quiet := m.queue[0].ticket
	pass := func(ticks int, latency time.Duration) {
		for range ticks {
			m.offer("noisy", 500, time.Millisecond)
			m.offer("quiet", 1, time.Millisecond)
			m.step()
			quiet.Committed(latency)
		}
	}
	if pass(40, 2*slowCommit); flood.limit != m.seats/2 || flood.busy > flood.limit {
		t.Errorf("one of two equal tenants has %d seats and may have %d, of %d", flood.busy, flood.limit, m.seats)
	}
	if pass(200, slowCommit/2); flood.limit < m.seats {
		t.Errorf("with commits fast again, the flood may have %d of %d seats", flood.limit, m.seats)
	}
	if pass(400, 2*slowCommit); flood.limit < m.seats {
		t.Errorf("though restraining it made no commit faster, the flood may have only %d of %d seats", flood.limit, m.seats)
	}
}

func TestRestraintThatHelpsLasts(t *testing.T) {
	m := newModel(false)
	flood := m.line("noisy")
	m.offer("quiet", 1, time.Millisecond)
	quiet := m.queue[0].ticket
	for range 1000 {
		m.offer("noisy", 500, time.Millisecond)
		m.offer("quiet", 1, time.Millisecond)
		m.step()
		quiet.Committed(time.Duration(min(flood.limit, m.seats)) * 10 * time.Millisecond)
	}
	if flood.limit >= m.seats {
		t.Errorf("the flood may have %d of %d seats again", flood.limit, m.seats)
	}
}

func TestTenantsWithHeavyRunsHaveTwoGoingAtLeastAndOtherwiseByWeight(t *testing.T) {
	for _, slowCommits := range []bool{false, true} {
		c := New(4, false)
		c.SetRealCores(1)
		c.SetWeight("steady", 3)
		going := map[string][]*Ticket{}
		offer := func(tenant string) {
			c.Offer(&Offer{Tenant: tenant, Sandbox: tenant != "quiet", Refuse: func(*pb.Refusal) {}, Start: func(ticket *Ticket) {
				going[tenant] = append(going[tenant], ticket)
			}})
		}
		end := func(tenant string, cost time.Duration) {
			if runs := going[tenant]; len(runs) > 0 {
				going[tenant] = runs[1:]
				runs[0].Charge(cost)
				if slowCommits && tenant == "quiet" {
					runs[0].Committed(time.Second)
				}
				runs[0].Done()
			}
		}
		for tick := range 600 {
			for _, tenant := range []string{"steady", "flood"} {
				if tick%20 == 0 && tick < 560 {
					end(tenant, time.Second)
				}
				if tick%5 == 0 {
					offer(tenant)
				}
			}
			if tick%16 == 0 {
				offer("quiet")
			}
			end("quiet", time.Millisecond)
			c.Tick()
		}
		if steady, flood := len(going["steady"]), len(going["flood"]); flood != 2 || !slowCommits && steady != 6 {
			t.Errorf("slow commits %v: tenants of weights 3 and 1 have %d and %d runs going", slowCommits, steady, flood)
		}
	}
}

func TestALoneTenantHasAsManySeatsOnFourCoresAsOnEight(t *testing.T) {
	for cores, want := range map[int]int{4: loneSeats, 8: loneSeats, 16: 2 * loneSeats} {
		c, started := New(cores, false), 0
		for range 1000 {
			c.Offer(&Offer{Tenant: "lone", Start: func(*Ticket) { started++ }})
		}
		if c.Tick(); started != want {
			t.Errorf("on %d cores it started %d runs, want %d", cores, started, want)
		}
	}
}

func TestANewcomersFirstRunDoesNotWaitForAFloodsSeats(t *testing.T) {
	m := newModel(false)
	m.offer("flood", 100, time.Second)
	m.Tick()
	m.offer("newcomer", 2, time.Second)
	m.Hold(true)
	m.Tick()
	flood := len(m.queue)
	// The flood had more seats while it was alone. Half of its runs end, which leaves none free.
	for _, run := range m.queue[:flood/2] {
		run.ticket.Charge(inlineGuess)
		run.ticket.Done()
	}
	if m.Hold(false); len(m.queue) != flood+1 || m.queue[flood].tenant != "newcomer" {
		t.Errorf("%d more runs started", len(m.queue)-flood)
	}
}

func TestATenantsFirstSandboxesStartAsIfTheyWereHeavy(t *testing.T) {
	c, started := New(4, false), map[string]int{}
	c.SetRealCores(1)
	c.SetWeight("steady", 3)
	c.Hold(true)
	for range 16 {
		for _, tenant := range []string{"steady", "flood"} {
			c.Offer(&Offer{Tenant: tenant, Sandbox: true, Start: func(*Ticket) { started[tenant]++ }})
		}
	}
	c.Tick()
	c.Hold(false)
	for range 2 * seatTicks {
		c.Tick()
	}
	if started["steady"] != 6 || started["flood"] != 2 {
		t.Errorf("tenants of weights 3 and 1 started %v", started)
	}
}

// Heavy tenants' sleeping sandboxes are looked at again and again, and one slow start must not make a flood of sleepers that costly.
func TestATenantThatComputedOnceIsNotHeavyForEver(t *testing.T) {
	c := New(1, false)
	var run *Ticket
	c.Offer(&Offer{Tenant: "red", Sandbox: true, Start: func(ticket *Ticket) { run = ticket }})
	run.Computing()
	for tick := range 2 * computedTicks {
		if run.Heavy() != (tick < computedTicks) {
			t.Fatalf("after %d ticks, heavy is %v", tick, run.Heavy())
		}
		c.Tick()
	}
}
