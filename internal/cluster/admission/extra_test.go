package admission

import (
	"slices"
	"testing"
	"time"
)

// pass lets time go by, in which no run ends. If sizes are given, each run takes its tenant's and sleeps.
func (m *model) pass(duration time.Duration, sizes map[string]int64) (held int64) {
	for range duration / TickInterval {
		if sizes != nil {
			held = m.fill(sizes)
		}
		m.Tick()
	}
	return held
}

// waitOfShort offers some short runs, and returns how long it takes until all have started. No others end.
func (m *model) waitOfShort(tenant string, count int, sizes map[string]int64) time.Duration {
	const marker = time.Hour
	began := m.ticks
	m.offerAs(Offer{Tenant: tenant, Sandbox: true}, count, marker)
	for count > 0 && m.ticks-began < longestWait {
		if last := m.queue[len(m.queue)-1]; last.cost == marker {
			m.queue, count = m.queue[:len(m.queue)-1], count-1
			last.ticket.Done()
		} else {
			m.pass(TickInterval, sizes)
		}
	}
	return time.Duration(m.ticks-began) * TickInterval
}

func TestAShortRunOvertakesItsTenantsComputingRuns(t *testing.T) {
	for _, c := range []struct {
		long, short int
		after, most time.Duration
	}{
		{4 * modelCores, 1, 0, time.Second},
		{1000, 5, 0, 1250 * time.Millisecond},
		{4 * modelCores, 1, 3 * time.Second, 3 * time.Second},
		{4 * modelCores, 1, 30 * time.Second, 5 * time.Second},
	} {
		m := computingModel()
		m.offerAs(Offer{Tenant: "builds", Sandbox: true}, c.long, 0)
		m.pass(c.after, nil)
		if wait := m.waitOfShort("builds", c.short, nil); wait > c.most {
			t.Errorf("%+v: they waited %v", c, wait)
		}
	}
}

func TestOnlyTheLastOfABatchStartsOutOfOrder(t *testing.T) {
	for _, detach := range []bool{false, true} {
		m := computingModel()
		var order []int
		for i := range 20 {
			m.offerAs(Offer{Tenant: "builds", Sandbox: true, Detach: detach}, 1, time.Duration(i))
			if detach && m.queue[i].ticket.Enter(false, func() { order = append(order, i) }) {
				order = append(order, i)
			}
		}
		m.pass(14*time.Second, nil)
		if !detach {
			for _, run := range m.queue {
				order = append(order, int(run.cost))
			}
		}
		if !slices.Equal(order, []int{0, 1, 2, 19, 3, 4}) {
			t.Errorf("detached %v: they started in the order %v", detach, order)
		}
	}
}

func TestNewArrivalsDoNotTakeEveryExtraTurn(t *testing.T) {
	m := computingModel()
	for i := range 30 {
		m.offerAs(Offer{Tenant: "builds", Sandbox: true}, 2, time.Duration(i))
		m.pass(time.Second, nil)
	}
	var fresh []bool
	for _, run := range m.queue[modelCores+1:] {
		fresh = append(fresh, run.started-run.offered <= extraTicks)
	}
	if !slices.Equal(fresh[2:], []bool{true, false, true, false, true}) &&
		!slices.Equal(fresh[2:], []bool{false, true, false, true, false}) {
		t.Errorf("whether each extra turn went to a new arrival: %v", fresh)
	}
}

// The large run might be waiting for a message from the next.
func TestOneLargeSleeperDoesNotKeepOutItsTenantsSmallRuns(t *testing.T) {
	m := computingModel()
	m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 1, 0)
	m.fill(map[string]int64{"agents": workerBytes * 45 / 100})
	m.queue[0].ticket.Idle()
	if wait := m.waitOfShort("agents", 1, nil); wait > time.Second {
		t.Errorf("with over half of the memory free, it waited %v", wait)
	}
}

func TestABacklogOfSleepersLeavesMemoryForTheRunThatTheyWaitFor(t *testing.T) {
	for _, after := range []time.Duration{0, time.Second, 2 * time.Second, 8 * time.Second, 30 * time.Second} {
		m, sizes := computingModel(), map[string]int64{"agents": 240 * megabyte}
		m.SetFreeMemory(workerBytes)
		m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 30, 0)
		m.pass(after, sizes)
		if wait := m.waitOfShort("agents", 1, sizes); wait > 3*time.Second {
			t.Errorf("sent after %v, it waited %v", after, wait)
		}
	}
}

func TestReceiversThatNearlyFillTheMemoryLetOnlyAnotherCommandIn(t *testing.T) {
	for _, c := range []struct {
		percent          int64
		command          uint64
		receive, crosses bool
	}{{13, 1, true, true}, {17, 1, true, true}, {29, 1, true, true}, {13, 0, true, false}, {13, 1, false, false}} {
		m, sizes := computingModel(), map[string]int64{"agents": workerBytes * c.percent / 100}
		m.SetFreeMemory(workerBytes)
		m.offerAs(Offer{Tenant: "agents", Sandbox: true, Command: c.command}, 10, 0)
		m.pass(8*time.Second, sizes)
		for _, run := range m.queue {
			if c.receive {
				run.ticket.Receiving()
			}
		}
		if wait := m.waitOfShort("agents", 1, sizes); (wait <= 3*time.Second) != c.crosses {
			t.Errorf("%+v: it waited %v", c, wait)
		}
	}
}

func TestExtraTurnsDoNotFillTheMemory(t *testing.T) {
	for percent := int64(1); percent <= 18; percent++ {
		m, sizes := computingModel(), map[string]int64{"agents": workerBytes * percent / 100}
		m.SetFreeMemory(workerBytes)
		for range 300 {
			m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 1, 0)
			if held := m.pass(time.Second, sizes); held > workerBytes*8/9 {
				t.Fatalf("runs of %d%% hold %d MB", percent, held/megabyte)
			}
		}
	}
}

func TestNoExtraTurnTakesMemoryThatRunsAreLikelyToNeed(t *testing.T) {
	const large = workerBytes * 45 / 100
	for name, prepare := range map[string]func(*model){
		"it computes": func(m *model) { m.queue[0].ticket.Holds(large, true) },
		"it grows": func(m *model) {
			m.queue[0].ticket.Holds(large, false)
			m.queue[0].ticket.Computing(0)
		},
		"the last was as large": func(m *model) {
			m.fill(map[string]int64{"agents": large})
			m.queue[0].ticket.Done()
			m.queue = nil
			m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 1, 0)
			m.fill(map[string]int64{"agents": large})
		},
	} {
		m := computingModel()
		m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 1, 0)
		prepare(m)
		m.SetFreeMemory(workerBytes - large)
		if wait := m.waitOfShort("agents", 1, nil); wait < 5*time.Second {
			t.Errorf("%s: the next started after %v", name, wait)
		}
	}
}
