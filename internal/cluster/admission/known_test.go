package admission

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/check/known"
)

// waitOfNext offers one more run, and returns how long it waits to start. Runs that have started never end.
func (m *model) waitOfNext(tenant string) time.Duration {
	const marker = time.Hour
	began := m.ticks
	m.offerAs(Offer{Tenant: tenant, Sandbox: true}, 1, marker)
	for m.queue[len(m.queue)-1].cost != marker && m.ticks-began < longestWait {
		m.Tick()
	}
	return time.Duration(m.ticks-began) * TickInterval
}

func TestKnownAShortRunWaitsBehindItsTenantsComputingRuns(t *testing.T) {
	m := computingModel()
	m.offerAs(Offer{Tenant: "builds", Sandbox: true}, 4*modelCores, 0)
	wait := m.waitOfNext("builds")
	known.Issue(t, wait <= time.Second, "it waited", wait)
}

// The large run might be waiting for a message from the next.
func TestKnownOneLargeSleeperKeepsOutItsTenantsSmallRuns(t *testing.T) {
	m := computingModel()
	m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 1, 0)
	m.fill(map[string]int64{"agents": workerBytes * 45 / 100})
	m.queue[0].ticket.Idle()
	wait := m.waitOfNext("agents")
	known.Issue(t, wait <= time.Second, "with over half of the memory free, it waited", wait)
}
