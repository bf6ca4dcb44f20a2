package admission

import (
	"math"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// SetWorkloads takes the leader's comparison of tenants. It ignores nil, which a new leader sends.
func (c *Controller) SetWorkloads(workloads *pb.Workloads) {
	if workloads == nil || len(workloads.Tenants) != len(workloads.Ratios) {
		return
	}
	ratios := make(map[string]float64, len(workloads.Tenants))
	for i, tenant := range workloads.Tenants {
		ratios[tenant] = float64(workloads.Ratios[i])
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.workloads, c.workloadsAt = ratios, c.ticks
}

var kPrice, kGuard, kGatePrice = Knob("price", 2), Knob("guard", 0), Knob("gprice", 0)

func (c *Controller) price(l *line) float64 {
	if c.workloads == nil || c.ticks-c.workloadsAt > usualTicks || kGuard > 0 && c.backlogged(l) {
		return 1
	}
	return math.Pow(max(c.workloads[l.tenant], 0.1), kPrice)
}
