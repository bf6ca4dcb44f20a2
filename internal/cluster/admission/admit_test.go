package admission

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A model is a worker whose only resource serves busy runs in order of arrival, and cannot tell tenants apart.
type model struct {
	*Controller
	work          time.Duration // what the resource can still do in this tick
	queue         []*modelRun
	done, refused map[string]int
	longestWait   map[string]int // in ticks
	longestQueue  int
	computes      bool // agents in sandboxes do, until they end
}

type modelRun struct {
	tenant           string
	cost             time.Duration
	offered, started int
	ticket           *Ticket
	sampled          bool
}

const modelCores = 2

func newModel(fifo bool) *model {
	return &model{Controller: New(Options{Cores: modelCores, Sandboxes: 8, FIFO: fifo}), done: map[string]int{}, refused: map[string]int{}, longestWait: map[string]int{}}
}

func (m *model) offer(tenant string, count int, cost time.Duration) {
	m.offerAs(Offer{Tenant: tenant}, count, cost)
}

func (m *model) offerAs(offer Offer, count int, cost time.Duration) {
	tenant := offer.Tenant
	for range count {
		run := &modelRun{tenant: tenant, cost: cost, offered: m.ticks}
		m.Offer(&Offer{
			Tenant: tenant, Sandbox: offer.Sandbox, Detach: offer.Detach, Background: offer.Background, Command: offer.Command,
			Repeatable: offer.Repeatable, MayQueue: offer.MayQueue, Stored: offer.Stored,
			Refuse: func(*pb.Refusal) { m.refused[tenant]++ },
			Start: func(ticket *Ticket) {
				run.ticket, run.started, m.queue = ticket, m.ticks, append(m.queue, run)
				m.longestQueue = max(m.longestQueue, len(m.queue))
			},
		})
		if offer.Sandbox && !m.computes {
			m.sample()
		}
	}
}

// sample finds that no run's agent computes, as a worker would soon after each has started.
func (m *model) sample() {
	for i := 0; i < len(m.queue); i++ {
		if run := m.queue[i]; !run.sampled {
			run.sampled = true
			run.ticket.Computing(0)
		}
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
		run.ticket.Answered(time.Duration(m.ticks-run.started) * TickInterval)
		if run.ticket.Done(); run.sampled {
			m.sample()
		}
	}
	m.work = min(m.work, 0)
	m.ShareCPU(func(string) time.Duration { return 0 })
	m.Tick()
}

func TestAFloodTakesOnlyWhatIsLeftUnlessServedInOrderOfArrival(t *testing.T) {
	for _, floodCost := range []time.Duration{time.Millisecond, 5 * time.Millisecond} {
		for _, fifo := range []bool{false, true} {
			m := newModel(fifo)
			m.SetWeight("quiet", 3)
			const ticks = 600
			for tick := range ticks {
				if tick == ticks/10 { // by when the flood's cost is known
					clear(m.longestWait)
				}
				m.offer("noisy", 250, floodCost)
				m.offer("quiet", 60, time.Millisecond)
				m.step()
			}
			unharmed := m.refused["quiet"] == 0 && m.done["quiet"] > 59*ticks && m.longestWait["quiet"] <= 3
			if unharmed == fifo {
				t.Errorf("FIFO %v, flood of %v: done %v, refused %v, longest waits %v", fifo, floodCost, m.done, m.refused, m.longestWait)
			}
			used := time.Duration(m.done["quiet"])*time.Millisecond + time.Duration(m.done["noisy"])*floodCost
			if used < ticks*modelCores*TickInterval*99/100 || m.longestQueue > 2*int(m.window.most) || m.queued > 110*usualWait {
				t.Errorf("FIFO %v: the resource worked %v with a queue of %d, and %d runs wait", fifo, used, m.longestQueue, m.queued)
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
		for range 3 * usualWait {
			m.offer("late", perTick, 50*time.Millisecond)
			m.step()
		}
		if m.refused["late"] > 0 != refused || m.longestWait["late"] <= usualWait {
			t.Errorf("with %d more in each tick, %d were refused, and one waited %d ticks", perTick, m.refused["late"], m.longestWait["late"])
		}
	}
}

// The quiet tenant has more runs waiting than the flood, but fewer for its weight.
func TestOnlyTheLongestQueueForItsWeightIsRefusedForItsWait(t *testing.T) {
	m := newModel(false)
	m.SetWeight("quiet", 3)
	flood, quiet := Offer{Tenant: "flood", Sandbox: true}, Offer{Tenant: "quiet", Sandbox: true}
	m.offerAs(flood, 8+10, 0)
	m.offerAs(quiet, 6+12, 0)
	for _, run := range m.queue {
		run.ticket.Idle()
	}
	m.queue = nil // those that started sleep in their sandboxes
	for range usualWait + 1 {
		m.offer("inline", 1, time.Millisecond)
		m.step()
	}
	m.offerAs(quiet, 1, 0)
	m.offerAs(flood, 1, 0)
	if m.refused["quiet"] != 0 || m.refused["flood"] != 10 {
		t.Errorf("%v were refused", m.refused)
	}
}

func (m *model) started(tenant string) (count int) {
	for _, run := range m.queue {
		if run.tenant == tenant {
			count++
		}
	}
	return count
}

// The runs that a silent gateway kept arrive together, at a worker that has been idle.
func TestABurstAfterAPausedGatewayGetsNobodyRefused(t *testing.T) {
	for _, sandbox := range []bool{false, true} {
		m := newModel(false)
		for tick := range 1000 {
			switch {
			case tick < 200 || tick > 500:
				m.offerAs(Offer{Tenant: "steady", Sandbox: sandbox}, min(tick, 60), time.Millisecond)
			case tick == 500:
				m.offerAs(Offer{Tenant: "steady", Sandbox: sandbox}, 60*300, time.Millisecond)
			}
			m.step()
		}
		if m.refused["steady"] > 0 || m.queued > 0 {
			t.Errorf("sandboxes %v: %d were refused, and %d still wait", sandbox, m.refused["steady"], m.queued)
		}
	}
}

func TestAnAttemptThatLostToAnotherTenantIsFree(t *testing.T) {
	for toOthers, want := range map[bool]int64{false: 6000, true: 3000} {
		m := newModel(false)
		m.offer("red", 1, 0)
		run := m.queue[0].ticket
		run.Charge(3 * time.Millisecond)
		run.Leave()
		run.Lost(toOthers)
		run.Enter(false, nil)
		run.Charge(3 * time.Millisecond)
		run.Done()
		work, usual := m.Report()[0].WorkUs, m.line("red").queues[inline].usualWork
		if work != want || usual.Microseconds() != want {
			t.Errorf("lost to others %v: its work is %d µs, and its next start costs %v", toOthers, work, usual)
		}
	}
}

func TestWokenRunsHoldBackAFloodAndNoOtherTenant(t *testing.T) {
	m := newModel(false)
	m.offer("sleepy", 1000, 0)
	for i := 0; i < 1000 && m.ticks < 20; m.Tick() {
		for ; i < len(m.queue); i++ {
			m.queue[i].ticket.Idle()
		}
	}
	if load := m.Load(); load.Queued != 0 || load.InWindow != 0 {
		t.Fatalf("with every run asleep, the load is %+v", load)
	}
	for _, run := range m.queue {
		run.ticket.Busy()
	}
	m.offer("sleepy", 1, 0)
	m.offer("quiet", 1, 0)
	if m.started("sleepy") != 1000 || m.started("quiet") != 1 {
		t.Errorf("%d of the flood's runs have started, and %d others", m.started("sleepy"), m.started("quiet"))
	}
}

func TestAFloodOfLongRunsLeavesOthersTheirSandboxes(t *testing.T) {
	for fifo, want := range map[bool]int{false: 6, true: 0} {
		m := newModel(fifo)
		m.SetWeight("quiet", 3)
		m.offerAs(Offer{Tenant: "flood", Sandbox: true}, 20, 0)
		m.offerAs(Offer{Tenant: "quiet", Sandbox: true}, 10, 0)
		m.offer("flood", 1, 0) // it needs no sandbox
		if m.started("flood") != 8+1 || m.started("quiet") != want {
			t.Fatalf("FIFO %v: the flood runs %d and the other tenant %d", fifo, m.started("flood"), m.started("quiet"))
		}
		// The pool is back under its capacity before the flood starts more.
		for _, run := range m.queue[:4] {
			run.ticket.Done()
			m.sample()
		}
		if got := m.Load().Sandboxes.Running; got != max(8, 4+want) {
			t.Errorf("FIFO %v: %d sandboxes run", fifo, got)
		}
	}
}

// Each tenant outweighs all before it, and urgent attempts follow, so they take every place that there is.
func TestNoTenantPassesTheMostSandboxes(t *testing.T) {
	for _, most := range []int{40, 41, 50, 79, 100, 120} {
		m := newModel(false)
		m.Controller = New(Options{Cores: modelCores, Sandboxes: 40, MostSandboxes: most})
		asleep := 0
		for i, tenant := range []string{"flood", "quiet", "third", "fourth", "fifth"} {
			m.SetWeight(tenant, 1<<(3*i))
			m.offerAs(Offer{Tenant: tenant, Sandbox: true}, 60, 0)
			for range leaseTicks {
				for m.Tick(); asleep < len(m.queue); asleep++ {
					m.queue[asleep].ticket.Idle()
				}
			}
		}
		for _, run := range m.queue[:5] {
			run.ticket.Leave()
			run.ticket.Enter(true, func() {})
		}
		if running := m.Load().Sandboxes.Running; running != most || m.started("quiet") == 0 {
			t.Errorf("with room for %d sandboxes, %d run, and %d beside the flood's", most, running, m.started("quiet"))
		}
	}
}

func TestAnAttemptWaitsForASandboxBeforeNewRunsAndAnUrgentOneNotAtAll(t *testing.T) {
	m := newModel(false)
	m.offerAs(Offer{Tenant: "red", Sandbox: true}, 20, 0)
	again, urgent, cancelled, placed := m.queue[0].ticket, m.queue[1].ticket, m.queue[2].ticket, 0
	for _, run := range []*Ticket{again, urgent, cancelled} {
		run.Leave()
		m.sample()
	}
	if cancelled.Enter(false, nil) || again.Enter(false, func() { placed++ }) || !urgent.Enter(true, nil) {
		t.Fatal("only the urgent attempt should have a sandbox")
	}
	cancelled.Leave()
	started := len(m.queue)
	urgent.Done()
	m.queue[3].ticket.Done()
	if load := m.Load(); placed != 1 || len(m.queue) != started || load.Sandboxes != (Places{Running: 8}) {
		t.Errorf("%d attempts were placed and %d runs started; %+v", placed, len(m.queue)-started, load)
	}
}

func TestOnlyAFewRunsWaitForSandboxesThatNeverComeFree(t *testing.T) {
	for detach, want := range map[bool]int{false: 8, true: 8 + shortestPlaceQueue} {
		m := newModel(false)
		m.offerAs(Offer{Tenant: "flood", Sandbox: true, Detach: detach}, 100, 0)
		m.offerAs(Offer{Tenant: "quiet", Sandbox: true, Detach: detach}, 10, 0)
		if m.started("flood") != want || m.refused["flood"] != 100-8-shortestPlaceQueue || m.refused["quiet"] > 0 {
			t.Errorf("detached %v: %d started, and %v were refused", detach, m.started("flood"), m.refused)
		}
	}
}

// The cluster takes a millisecond over each call that is under way, on top of a delay that no restraint can shorten.
func TestTheWindowFollowsTheClustersSpeed(t *testing.T) {
	for _, c := range []struct {
		perCall, delay time.Duration
		least, most    int
	}{{0, time.Millisecond, 192, 192}, {2 * time.Millisecond, 0, 30, 50}, {0, 300 * time.Millisecond, 192, 192}, {50 * time.Millisecond, 0, smallestWindow, 4 * smallestWindow}} {
		m := newModel(false)
		for range 2000 {
			m.offer("lone", 200, time.Millisecond)
			for _, run := range m.queue {
				run.ticket.Answered(c.delay + c.perCall*time.Duration(len(m.queue)))
			}
			m.step()
		}
		if size := m.Load().Window; size < c.least || size > c.most {
			t.Errorf("%+v: the window is %d", c, size)
		}
	}
}
