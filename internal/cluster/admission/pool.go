package admission

// A pool is something of which a worker has only so much.
type pool int

const (
	inline pool = iota
	sandboxes
	busySeats
	pools
)

// hasRoom reports whether a tenant may take more of a pool.
//
// Anyone may fill it. But a run that has started cannot be stopped, so a flood of long ones would keep everyone else
// waiting. A tenant that holds less than its part therefore need not wait. One that lags may hold more than that:
// its part of what the others leave, times its boost.
// The overdraft drains, since nobody else starts until the pool is back under its capacity.
func (c *Controller) hasRoom(l *line, p pool) bool {
	used, capacity, held := c.used[p], c.capacity[p], float64(l.held[p])
	part := c.part(l, p)
	if used < capacity || held < part && used < c.limit[p] {
		return true
	}
	return l.boost > 1 && held < max(part, c.perWeight[p]*l.weight)*l.boost && used < min(2*capacity, c.unreserved(p))
}

// unreserved leaves the last tenth of a pool's limit to tenants that hold less than their parts.
func (c *Controller) unreserved(p pool) int { return c.limit[p] - c.limit[p]/10 }

func (c *Controller) part(l *line, p pool) float64 {
	return float64(c.capacity[p]) * l.weight / c.weight
}

// dividePlaces gives the tenants that wait for places what the others leave of their parts.
func (c *Controller) dividePlaces() {
	for _, p := range []pool{inline, sandboxes} {
		left, weight := float64(c.capacity[p]), 0.0
		for _, l := range c.active {
			if l.queues[p].len() > 0 {
				weight += l.weight
			} else {
				left -= min(float64(l.held[p]), c.part(l, p))
			}
		}
		if c.perWeight[p] = 0; weight > 0 {
			c.perWeight[p] = left / weight
		}
	}
}
