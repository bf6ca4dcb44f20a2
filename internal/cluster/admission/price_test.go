package admission

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestATenantThatHasLittleOfTheClusterMayHaveMostOfOneWorker(t *testing.T) {
	for name, c := range map[string]struct {
		runs, heardFor int
		ratio          float32
		least, most    float64
	}{
		"it has little elsewhere": {modelCores, longestWait, 0.1, 0.7, 1},
		"it has as much":          {modelCores, longestWait, 1, 0.23, 0.27},
		"it has a backlog":        {100, longestWait, 0.1, 0.23, 0.28},
		"the leader falls silent": {modelCores, 1, 0.1, 0.25, 0.4},
	} {
		m := computingModel()
		m.SetWeight("flood", 3)
		m.offerAs(Offer{Tenant: "flood", Sandbox: true}, 100, 0)
		m.offerAs(Offer{Tenant: "builds", Sandbox: true}, c.runs, 0)
		got := shareCores(m, func(string, time.Duration) {
			if m.ticks <= c.heardFor {
				m.SetWorkloads(&pb.Workloads{Tenants: []string{"flood", "builds"}, Ratios: []float32{1, c.ratio}})
			}
		})
		if part := got["builds"] / (got["builds"] + got["flood"]); part < c.least || part > c.most {
			t.Errorf("%s: it got %.2f of the CPU", name, part)
		}
	}
}

// The leader has yet to hear of the tenant that wakes.
func TestATenantThatWakesEverywhereDoesNotStarveABusyOne(t *testing.T) {
	m := computingModel()
	m.SetWeight("waker", 3)
	m.offerAs(Offer{Tenant: "busy", Sandbox: true}, modelCores+1, 0)
	used, weights := map[string]time.Duration{}, map[string]float64{}
	pass := func(duration time.Duration) {
		for range duration / TickInterval {
			m.SetWorkloads(&pb.Workloads{Tenants: []string{"busy"}, Ratios: []float32{1}})
			for _, change := range m.ShareCPU(func(tenant string) time.Duration { return used[tenant] }) {
				weights[change.Tenant] = change.Weight
			}
			m.Tick()
			for tenant, weight := range weights {
				used[tenant] += time.Duration(float64(modelCores*TickInterval) * weight / (weights["busy"] + weights["waker"]))
			}
		}
	}
	pass(10 * time.Second)
	m.offerAs(Offer{Tenant: "waker", Sandbox: true}, modelCores+1, 0)
	pass(time.Second)
	if part := used["waker"].Seconds() / modelCores; part > 0.9 {
		t.Errorf("it took %.2f of the CPU in its first second", part)
	}
}
