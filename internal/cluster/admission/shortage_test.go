package admission

import (
	"testing"
	"time"
)

func TestParkedRunsDoNotPileUpOnAWorkerThatIsShortOfMemory(t *testing.T) {
	for _, detach := range []bool{false, true} {
		m := newModel(false)
		var parked []*modelRun
		// startAndPark offers runs, each of which gives its place up and stays. It returns how many started.
		startAndPark := func(tenant string, count int) (started int) {
			for range count {
				m.offerAs(Offer{Tenant: tenant, Sandbox: true, Detach: detach}, 1, time.Millisecond)
				for m.Tick(); len(m.queue) > 0; m.queue = m.queue[1:] {
					run := m.queue[0]
					run.ticket.Leave()
					run.ticket.Idle()
					if parked = append(parked, run); run.tenant == tenant {
						started++
					}
				}
			}
			return started
		}
		before := startAndPark("busy", 100)
		m.SetShort(true)
		busy, quiet := startAndPark("busy", 50), startAndPark("quiet", 10)
		if before != 100 || busy != 0 || quiet != 10 || !m.Load().Behind {
			t.Errorf("detach %v: with %d runs parked, their tenant started %d more, and another %d", detach, before, busy, quiet)
		}
		if !parked[0].ticket.Enter(false, func() {}) {
			t.Error("a run that had started got no place for its next attempt")
		}
		m.SetShort(false)
		if after := startAndPark("busy", 1); after != 51 {
			t.Errorf("detach %v: after the shortage, %d of 51 runs started", detach, after)
		}
	}
}

func TestRunsThatWaitForTheirChecksHoldOnlySoMuchMemory(t *testing.T) {
	m := newModel(false)
	m.SetWaitingRoom(100)
	var waiters []*modelRun
	// finish offers runs, each of which then waits with no place. One of them checks for ever, so that extra turns come due.
	finish := func(tenant string, count int) (started int) {
		for range count {
			m.offerAs(Offer{Tenant: tenant, Sandbox: true}, 1, time.Millisecond)
			for range batchTicks {
				for m.Tick(); len(m.queue) > 0; m.queue = m.queue[1:] {
					run := m.queue[0]
					if run.ticket.Keeps(30); len(waiters) > 0 {
						run.ticket.Leave()
						run.ticket.Idle()
					}
					if waiters = append(waiters, run); run.tenant == tenant {
						started++
					}
				}
			}
		}
		return started
	}
	if busy, quiet := finish("busy", 20), finish("quiet", 1); busy != 4 || quiet != 1 {
		t.Errorf("a tenant started %d runs, and then another %d", busy, quiet)
	}
	for _, run := range waiters {
		run.ticket.Done()
	}
	if finish("busy", 1) == 0 {
		t.Error("no run started once the waiters had landed")
	}
}
