package admit

import "time"

// Restraint
//
// Seats keep queues short enough for shares, but a flood of heavy runs can fill them with enough work to
// slow everyone's commits. So the worker watches the commits of tenants that have no backlog. While those are
// slow, the tenants that do have one may use fewer and fewer of the seats, though never fewer than their weights
// entitle them to. A tenant that is alone, or whose neighbours are not suffering, is not restrained.

const (
	// A tenant has a backlog once a run has waited this long.
	backlogTicks = 4
	// A tenant counts as present for this long after it started a run.
	presentTicks = 40
	// A commit is slow above slowCommit, and also half as much again as commits take when nothing waits.
	slowCommit = 40 * time.Millisecond
	// A tick with a slow commit multiplies the allowance by tighten, and any other adds relax.
	tighten, relax = 0.8, 0.01
	// Commits that stay slow under this small an allowance are slow for some other reason, and count as usual.
	exhausted = 0.1
	// Tenants whose runs cost this much divide the limit on busy runs by weight, so all their runs compute at one speed.
	heavyCost = 50 * time.Millisecond
	// A tenant's first sandboxes are taken to be heavy for this long, or a flood would start all at once after a restart.
	trialTicks = 30
	// So are its runs for this long after one was seen to compute.
	computedTicks = 200
)

type restraint struct {
	// allowance is the part of the seats that tenants with a backlog may use. At 1 they have no limit.
	allowance float64
	calm      time.Duration // the usual latency of a commit when nothing waits
	slow      bool          // in this tick
}

// Committed reports how long an ordinary commit took, not counting time spent parked.
func (t *Ticket) Committed(latency time.Duration) {
	c := t.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := &c.restraint
	modest := c.waited(t.line) <= backlogTicks
	if c.waiting == 0 || modest && r.allowance < exhausted {
		r.calm += (latency - r.calm) / 64
	}
	if c.waiting > 0 && modest && latency > max(slowCommit, r.calm*3/2) {
		r.slow = true
	}
}

// Heavy reports whether a sandbox that the tenant asks for now is likely to use much CPU, or too new to tell.
func (c *Controller) Heavy(tenant string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	l := c.line(tenant)
	return l.heavyUntil == 0 || c.heavy(l)
}

func (c *Controller) heavy(l *line) bool {
	return l.sandboxCost >= heavyCost || c.progress < l.heavyUntil
}

// restrain sets each line's limit for the next tick.
func (c *Controller) restrain() {
	r := &c.restraint
	if r.slow {
		r.allowance, r.slow = r.allowance*tighten, false
	} else {
		r.allowance = min(r.allowance+relax, 1)
	}
	var backlogged, heavy float64
	c.present = 0
	var tenants, modest int
	for _, l := range c.order {
		if c.waited(l) > backlogTicks {
			backlogged += l.weight
		}
		if c.heavy(l) && l.busy+len(l.offers) > 0 {
			heavy += l.weight
		}
		if len(l.offers) > 0 || c.ticks-l.lastStart < presentTicks {
			c.present += l.weight
			if tenants++; !c.overShare(l) {
				modest++
			}
		}
	}
	if c.open = c.seats; tenants == 1 || tenants > 1 && modest == 0 {
		c.open *= unhurriedSeats
	}
	if tenants == 1 && !c.fifo {
		c.open = c.openToOne()
	}
	for _, l := range c.order {
		l.limit = tenantOverrun * c.seats
		if r.allowance < 1 && c.waited(l) > backlogTicks {
			l.limit = max(1, int(float64(c.seats)*l.weight*max(r.allowance/backlogged, 1/c.present)))
		}
		if c.heavy(l) {
			most := max(c.coreSeats, int(float64(tenantOverrun*c.coreSeats)*l.weight/max(heavy, l.weight)))
			l.limit = max(min(l.limit, most), maxSeats+1) // with one run, it would get no CPU while that commits
		}
		c.requeue(l)
	}
}
