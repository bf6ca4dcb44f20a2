package admission

import (
	"slices"
	"testing"
	"time"
)

// A sleeper is a tenant that always has some runs offered, each of which sleeps and commits.
type sleeper struct {
	tenant string
	runs   int
	sleep  time.Duration
	cpu    time.Duration
}

// sleep plays sleepers for some time. It leaves their runs under way.
func (m *model) sleep(duration time.Duration, sleepers ...sleeper) {
	cpu := map[string]time.Duration{}
	for range duration / TickInterval {
		for _, s := range sleepers {
			m.offerAs(Offer{Tenant: s.tenant, Sandbox: true}, s.runs-m.line(s.tenant).runs, s.sleep)
			cpu[s.tenant] = s.cpu
		}
		m.ShareCPU(func(tenant string) time.Duration { return time.Duration(m.done[tenant]) * cpu[tenant] })
		m.Tick()
		for _, run := range slices.Clone(m.queue) {
			if time.Duration(m.ticks-run.started)*TickInterval >= run.cost {
				m.queue = slices.DeleteFunc(m.queue, func(other *modelRun) bool { return other == run })
				m.done[run.tenant]++
				run.ticket.Charge(5 * time.Millisecond)
				run.ticket.Computed(cpu[run.tenant])
				run.ticket.Commit(1, func() {})
				run.ticket.Done()
			}
		}
		m.sample()
	}
}

// The quick tenant keeps two of the eight sandboxes. The other needs about ten to get as much.
func TestSleepersGetTheSandboxesThatTheirShareTakes(t *testing.T) {
	slow := sleeper{"slow", 30, time.Second, 10 * time.Millisecond}
	for resource, quick := range map[string]sleeper{
		"commits": {"quick", 2, 200 * time.Millisecond, time.Millisecond},
		"CPU":     {"quick", 2, time.Second, 50 * time.Millisecond},
	} {
		m := newModel(false)
		m.sleep(30*time.Second, quick, slow)
		if landed := m.done["slow"]; landed < 240 || landed > 300 {
			t.Errorf("%s: %d runs landed, and 300 would equal the other's", resource, landed)
		}
	}
}

// The flood's runs fill the worker, and go on landing for seconds after the other tenant has come to need it.
func TestAFloodThatLosesItsSandboxesGoesOnStartingItsShare(t *testing.T) {
	m, flood := newModel(false), sleeper{"flood", 520, 10 * time.Second, time.Millisecond}
	m.SetSandboxes(500)
	for runs := range 50 { // so that they end evenly
		m.sleep(200*time.Millisecond, sleeper{"flood", 10 * (runs + 1), flood.sleep, flood.cpu})
	}
	m.sleep(8*time.Second, flood)
	m.SetSandboxes(250)
	m.sleep(4*time.Second, flood, sleeper{"quiet", 15, 500 * time.Millisecond, time.Millisecond})
	started := 0
	for _, run := range m.queue {
		if run.tenant == "flood" && m.ticks-run.started < usualTicks {
			started++
		}
	}
	if started == 0 {
		t.Errorf("it started none, while the other landed %d", m.done["quiet"])
	}
}

func TestSandboxesReturnToCapacityOnceATenantIsAlone(t *testing.T) {
	m, red := newModel(false), sleeper{"red", 30, time.Second, time.Millisecond}
	m.sleep(5*time.Second, sleeper{"quick", 2, 100 * time.Millisecond, time.Millisecond}, red)
	beside := m.Load().Sandboxes.Running
	m.sleep(10*time.Second, red)
	if alone := m.Load().Sandboxes.Running; beside <= 8 || alone != 8 {
		t.Errorf("%d sandboxes ran beside the other tenant, and %d after it", beside, alone)
	}
}

func TestATenantThatFallsShortLeavesAnIdleTenantItsPart(t *testing.T) {
	for weight, part := range map[uint32]int{1: 2, 9: 6} {
		m := newModel(false)
		m.SetWeight("idle", weight)
		quick, hung := sleeper{"quick", 2, 100 * time.Millisecond, time.Millisecond}, sleeper{"hung", 30, time.Hour, 0}
		m.sleep(10*time.Second, quick, hung)
		m.offerAs(Offer{Tenant: "idle", Sandbox: true}, part, 0)
		if m.started("hung") < 24-2-part || m.started("idle") != part {
			t.Errorf("weight %d: %d runs hang, and %d of its own have started", weight, m.started("hung"), m.started("idle"))
		}
	}
}
