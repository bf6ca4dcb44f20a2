package admission

import "github.com/branchyard/branchyard/internal/workspace/pb"

// The price of CPU
//
// A share is of the cluster. A tenant with fewer runs than there are workers can be far below that share, and far above
// its share of each worker that it uses. So the less work it has had in the whole cluster, the less its work here adds
// to its tag. See journal/shares-across-workers.md.

// leastPrice is for the tenants that the leader does not list.
const leastPrice = 0.01

// prices has what each tenant pays for its work, as of a tick.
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
		byTenant[workloads.Tenants[i]] = float64(ratio * ratio)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.prices = prices{byTenant, c.ticks}
}

// price is 1 for all while the leader is silent. It is also 1 for a tenant with a backlog, or with more threads than
// the cores: gateways spread its runs, so it has work everywhere.
func (c *Controller) price(l *line) float64 {
	everywhere := c.backlogged(l) || l.computing() > c.cores
	if c.prices.byTenant == nil || c.ticks-c.prices.asOf > usualTicks || everywhere {
		return 1
	}
	return max(c.prices.byTenant[l.tenant], leastPrice)
}
