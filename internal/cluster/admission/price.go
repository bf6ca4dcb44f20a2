package admission

import "github.com/branchyard/branchyard/internal/workspace/pb"

// The price of CPU
//
// A share is of the cluster. A tenant with fewer runs than there are workers can be far below that share, and far above
// its share of each worker that it uses. So the less it has had of the whole cluster, compared with this worker, the
// less its work here adds to its tag. See journal/shares-across-workers.md.

// leastRatio is for the tenants that the leader does not list.
const leastRatio = 0.1

// prices has the leader's ratio for each tenant, as of a tick.
type prices struct {
	byTenant map[string]float64
	asOf     int
}

// SetWorkloads takes the leader's comparison of the tenants. It ignores nil.
func (c *Controller) SetWorkloads(workloads *pb.Workloads) {
	if workloads == nil || len(workloads.Tenants) != len(workloads.Ratios) {
		return
	}
	byTenant := make(map[string]float64, len(workloads.Tenants))
	for i, ratio := range workloads.Ratios {
		byTenant[workloads.Tenants[i]] = float64(ratio)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.prices = prices{byTenant, c.ticks}
}

// price is 1 for all while the leader is silent. It is also 1 for a tenant with a backlog, which has work everywhere.
func (c *Controller) price(l *line) float64 {
	if c.prices.byTenant == nil || c.ticks-c.prices.asOf > usualTicks || c.backlogged(l) {
		return 1
	}
	cluster, local := max(c.prices.byTenant[l.tenant], leastRatio), c.localRatio(l)
	if local <= cluster { // as for one that has just woken on every worker
		return 1
	}
	return (cluster / local) * (cluster / local)
}

// localRatio compares the CPU that a tenant has lately had here with the most that any has, for their weights.
func (c *Controller) localRatio(l *line) float64 {
	return l.service.cpu.at(c.ticks) / max(c.levels.cpu.at(c.ticks), 1)
}
