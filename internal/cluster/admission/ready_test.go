package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func computingModel() *model {
	m := newModel(false)
	m.Controller, m.computes = New(Options{Cores: modelCores, Sandboxes: 1000}), true
	return m
}

// The cores are shared among the runs that have started, and each needs a second.
func TestHeavyRunsSentAtOnceRunAFewAtATime(t *testing.T) {
	m := computingModel()
	m.offerAs(Offer{Tenant: "codemod", Sandbox: true}, 100, time.Second)
	for len(m.queue) > 0 {
		each := modelCores * TickInterval / time.Duration(max(len(m.queue), modelCores))
		for _, run := range slices.Clone(m.queue) {
			if run.cost -= each; run.cost <= 0 {
				m.queue = slices.DeleteFunc(m.queue, func(other *modelRun) bool { return other == run })
				m.done[run.tenant]++
				run.ticket.Done()
			}
		}
		m.Tick()
	}
	if took := time.Duration(m.ticks) * TickInterval; m.done["codemod"] != 100 || m.longestQueue > 2*modelCores || took > 55*time.Second {
		t.Errorf("%v ended in %v, with up to %d at once", m.done, took, m.longestQueue)
	}
}

func TestATenantThatFillsTheCoresKeepsNoOtherFromStarting(t *testing.T) {
	m := computingModel()
	m.offerAs(Offer{Tenant: "flood", Sandbox: true}, 100, 0)
	m.offerAs(Offer{Tenant: "other", Sandbox: true}, 100, 0)
	if m.started("flood") != modelCores+1 || m.started("other") != modelCores+1 {
		t.Errorf("%d and %d runs started", m.started("flood"), m.started("other"))
	}
}

func TestARunCountsForEachThreadUpToTheCores(t *testing.T) {
	m := computingModel()
	m.offerAs(Offer{Tenant: "builds", Sandbox: true}, 1, 0)
	m.queue[0].ticket.Computing(64)
	if m.offerAs(Offer{Tenant: "builds", Sandbox: true}, 10, 0); len(m.queue) != 2 {
		t.Errorf("%d runs started", len(m.queue))
	}
}

func TestLongRunsDoNotKeepOutTheirTenantsNext(t *testing.T) {
	m := computingModel()
	m.offerAs(Offer{Tenant: "builds", Sandbox: true}, 4*modelCores, 0)
	for range longestWait {
		m.Tick()
	}
	if m.offerAs(Offer{Tenant: "builds", Sandbox: true}, 1, 0); len(m.queue) != 4*modelCores+1 {
		t.Errorf("%d runs have started", len(m.queue))
	}
}

// Each needs 10 ms when it wakes, so two cores can serve 10 in a tick.
func TestABacklogOfSleepersStartsAtAboutTheRateThatTheCoresCouldServe(t *testing.T) {
	m, flood := computingModel(), Offer{Tenant: "flood", Sandbox: true}
	m.offerAs(flood, 1, 0)
	first := m.queue[0].ticket
	first.Slept(0)
	first.Idle()
	for range usualTicks {
		m.Tick()
	}
	first.Charge(time.Microsecond)
	first.Computed(10 * time.Millisecond)
	first.Done()
	m.offerAs(flood, 2000, 0)
	for asleep, end := 1, m.ticks+60; m.ticks < end; m.Tick() {
		for started := len(m.queue); asleep < started; asleep++ {
			m.queue[asleep].ticket.Computing(0)
			m.queue[asleep].ticket.Idle()
		}
	}
	if started := len(m.queue); started < 600 || started > 950 {
		t.Errorf("%d started in 3 s", started)
	}
}

func TestBackgroundRunsGoLastAndGetNoOtherRefused(t *testing.T) {
	m := newModel(false)
	m.offerAs(Offer{Tenant: "red", Sandbox: true, Background: true}, 100, 0)
	refused := m.refused["red"]
	m.offerAs(Offer{Tenant: "red", Sandbox: true}, 1, time.Hour)
	m.queue[0].ticket.Done()
	if last := m.queue[len(m.queue)-1]; refused == 0 || m.refused["red"] != refused || last.cost != time.Hour {
		t.Errorf("%d and then %d were refused, and the next to start was %+v", refused, m.refused["red"], last)
	}
}

func TestRunsBehindTheirTenantsSleepersAreRefusedAfterAMinute(t *testing.T) {
	m := newModel(false)
	m.offerAs(Offer{Tenant: "red", Sandbox: true}, 20, 0)
	for _, run := range m.queue {
		run.ticket.Idle()
	}
	for range longestWait + 1 {
		m.Tick()
	}
	if m.refused["red"] != 12 {
		t.Errorf("%d were refused", m.refused["red"])
	}
}

func TestARunCanComeToNeedASandbox(t *testing.T) {
	m := newModel(false)
	m.offerAs(Offer{Tenant: "red", Sandbox: true}, 8, 0)
	var ticket *Ticket
	m.Offer(&Offer{Tenant: "red", Start: func(started *Ticket) { ticket = started }, Refuse: func(*pb.Refusal) {}})
	placed := false
	if ticket.NeedSandbox(); ticket.Enter(false, func() { placed = true }) {
		t.Fatal("it took a ninth sandbox")
	}
	m.queue[0].ticket.Done()
	if load := m.Load(); !placed || load.Sandboxes != (Places{Running: 8}) || load.Inline != (Places{}) {
		t.Errorf("placed %v: %+v", placed, load)
	}
}

func TestSleepersStartOnTheCoresThatAnIdleTenantLeaves(t *testing.T) {
	m := computingModel()
	m.SetWeight("big", 100)
	m.offerAs(Offer{Tenant: "big", Sandbox: true}, 1, 0)
	q := &m.line("small").queues[sandboxes]
	q.usualSleep, q.usualLate, q.usualCPU = usualTicks, 100*time.Millisecond, 100*time.Millisecond
	m.offerAs(Offer{Tenant: "small", Sandbox: true}, 100, 0)
	asleep := 0
	for range 4 * time.Second / TickInterval {
		m.Tick()
		for ; m.ticks > backlogTicks && asleep < len(m.queue); asleep++ {
			m.queue[asleep].ticket.Computing(0)
			m.queue[asleep].ticket.Idle()
		}
	}
	if started := m.started("small"); started < 50 || started > 80 {
		t.Errorf("%d started in 4 s, in which the cores could serve 80", started)
	}
}
