package admission

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// overload has many tenants offer five times what the worker does, which is 200 runs a second, for half a minute.
func overload(tenants int, mayQueue bool) (m *model, mostQueued int) {
	m = newModel(false)
	for tick := range 600 {
		for i := range 50 {
			m.offerAs(Offer{Tenant: strconv.Itoa((50*tick + i) % tenants), MayQueue: mayQueue}, 1, 10*time.Millisecond)
		}
		if m.step(); tick > 300 || !mayQueue {
			mostQueued = max(mostQueued, m.queued)
		}
	}
	return m, mostQueued
}

func TestTheBacklogOfAWorkerDoesNotGrowWithItsTenants(t *testing.T) {
	for _, tenants := range []int{1, 40, 200} {
		for mayQueue, most := range map[bool]int{false: 2 * shortestQueue, true: 600} {
			m, queued := overload(tenants, mayQueue)
			landed := 0
			for _, count := range m.done {
				landed += count
			}
			if queued > most || landed < 5900 {
				t.Errorf("%d tenants, may queue %v: %d runs waited, and %d of 6,000 landed", tenants, mayQueue, queued, landed)
			}
		}
	}
}

func TestATenantWithinItsShareIsNotRefusedAtAFullWorker(t *testing.T) {
	m, _ := overload(40, false)
	if m.offer("quiet", 40, 10*time.Millisecond); m.refused["quiet"] > 0 {
		t.Errorf("%d of a burst that its share clears in 10 s were refused", m.refused["quiet"])
	}
}

func TestStoredRunsYieldToNewOnesAndAreNotStarved(t *testing.T) {
	c := New(Options{Cores: 1, Sandboxes: 1})
	var order string
	var last *Ticket
	offer := func(count int, name string, offer Offer) {
		for range count {
			offer := offer
			offer.Tenant, offer.Sandbox = "red", true
			offer.Start = func(ticket *Ticket) { order, last = order+name, ticket }
			offer.Refuse = func(refusal *pb.Refusal) { t.Errorf("%s was refused: %v", name, refusal) }
			c.Offer(&offer)
		}
	}
	offer(4, "s", Offer{Stored: true})
	offer(1, "c", Offer{Stored: true, Background: true})
	offer(10, "n", Offer{})
	for range 15 {
		last.Done()
	}
	if want := "snnnnnnnsnnnssc"; order != want {
		t.Errorf("they started as %s, want %s", order, want)
	}
}

// The runs that have started share the cores equally, as they do when the kernel spreads them over several.
// A flood of short runs fills its queue, and one of long runs waits in it.
func TestAStoredBacklogHasItsShareBesideAFloodOfNewRuns(t *testing.T) {
	for cost, waiting := range map[time.Duration]int{TickInterval: 200, 4 * TickInterval: 40} {
		m, used := computingModel(), map[string]time.Duration{}
		for range 1200 {
			m.offerAs(Offer{Tenant: "flood", Sandbox: true, MayQueue: true}, min(waiting-m.line("flood").runs, 10), cost)
			m.offerAs(Offer{Tenant: "stored", Sandbox: true, Stored: true}, 20-m.line("stored").runs, TickInterval)
			each := modelCores * TickInterval / time.Duration(max(len(m.queue), modelCores))
			for _, run := range slices.Clone(m.queue) {
				used[run.tenant] += min(each, run.cost)
				if run.cost -= each; run.cost <= 0 {
					m.queue = slices.DeleteFunc(m.queue, func(other *modelRun) bool { return other == run })
					run.ticket.Done()
				}
			}
			m.ShareCPU(func(tenant string) time.Duration { return used[tenant] })
			m.Tick()
		}
		if part := float64(used["stored"]) / float64(used["stored"]+used["flood"]); part < 0.46 {
			t.Errorf("beside runs of %v, two equal tenants had %v", cost, used)
		}
	}
}
