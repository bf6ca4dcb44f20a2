package admission

import (
	"testing"
	"time"
)

// shareCores passes 20 s in which every tenant computes, and returns the seconds that each got. The kernel follows the
// weights exactly. each is called at every tick.
func shareCores(m *model, each func(tenant string, got time.Duration)) map[string]float64 {
	used, weights := map[string]time.Duration{}, map[string]float64{}
	for range 400 {
		for _, change := range m.ShareCPU(func(tenant string) time.Duration { return used[tenant] }) {
			weights[change.Tenant] = change.Weight
		}
		m.Tick()
		var total float64
		for _, weight := range weights {
			total += weight
		}
		for tenant, weight := range weights {
			got := time.Duration(float64(modelCores*TickInterval) * weight / total)
			used[tenant] += got
			each(tenant, got)
		}
	}
	seconds := map[string]float64{}
	for tenant, got := range used {
		seconds[tenant] = got.Seconds()
	}
	return seconds
}

func TestCPUIsSharedByWeightAndByAllTheWorkThatATenantCauses(t *testing.T) {
	for name, c := range map[string]struct {
		each func(*Ticket, time.Duration)
		want float64
	}{
		"only its agents compute":       {func(*Ticket, time.Duration) {}, 3},
		"as much is done on its behalf": {func(t *Ticket, got time.Duration) { t.Charge(got) }, 1.5},
	} {
		m := computingModel()
		m.SetWeight("heavy", 3)
		m.offerAs(Offer{Tenant: "heavy", Sandbox: true}, modelCores+1, 0)
		m.offerAs(Offer{Tenant: "light", Sandbox: true}, modelCores+1, 0)
		m.offer("heavy", 1, 0)
		ticket := m.queue[len(m.queue)-1].ticket
		got := shareCores(m, func(tenant string, got time.Duration) {
			if tenant == "heavy" {
				c.each(ticket, got)
			}
		})
		if ratio := got["heavy"] / got["light"]; ratio < 0.95*c.want || ratio > 1.05*c.want {
			t.Errorf("%s: it got %.2f times the other's CPU, want %.2f", name, ratio, c.want)
		}
	}
}

func TestATenantThatUsesLittleCPUGoesFirst(t *testing.T) {
	m := computingModel()
	m.offerAs(Offer{Tenant: "flood", Sandbox: true}, 10, 0)
	m.offerAs(Offer{Tenant: "quiet", Sandbox: true}, 1, 0)
	used, weights := map[string]time.Duration{}, map[string]float64{}
	for range 10 {
		used["flood"] += modelCores * TickInterval
		used["quiet"] += time.Millisecond
		for _, change := range m.ShareCPU(func(tenant string) time.Duration { return used[tenant] }) {
			weights[change.Tenant] = change.Weight
		}
	}
	if weights["quiet"] != cpuPriority*weights["flood"] {
		t.Errorf("the weights are %v", weights)
	}
}
