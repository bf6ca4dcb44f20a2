package admission

import (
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
