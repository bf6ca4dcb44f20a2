package admission

import (
	"cmp"
	"slices"
	"time"
)

type cpuAccount struct {
	tag     float64
	used    time.Duration // by its agents, in total
	charged int64         // of its work
	refund  float64
	weight  float64
}

// A CPUWeight is a tenant's new weight for the kernel's scheduler.
type CPUWeight struct {
	Tenant string
	Weight float64
}

func (c *Controller) ShareCPU(used func(tenant string) time.Duration) (changes []CPUWeight) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fifo {
		return nil
	}
	for _, l := range c.active {
		a := &l.cpu
		if total := used(l.tenant); total > a.used {
			l.work.Add(int64(total - a.used))
			a.used = total
		}
		work := l.work.Load()
		cost := float64(work - a.charged)
		if l.flows[commits].tag < c.gates[commits].now {
			cost *= kDisc
		}
		refunded := min(a.refund, kRefund*cost)
		a.tag, a.charged, a.refund = a.tag+(cost-refunded)/l.weight, work, a.refund-refunded
	}
	c.cpuTime = c.cpuLevel()
	tick := float64(c.cores) * float64(TickInterval) / max(c.weight, 1)
	for _, l := range c.active {
		credit := kCredit
		if c.backlogged(l) {
			credit = kBack
		}
		l.cpu.tag = min(max(l.cpu.tag, c.cpuTime-(1+credit)*tick), c.cpuTime+kAhead*tick)
		weight := l.weight
		if l.cpu.tag < c.cpuTime-tick {
			weight *= kBoost
		} else if l.cpu.tag > c.cpuTime+tick {
			weight /= kBoost
		}
		if weight != l.cpu.weight {
			l.cpu.weight, changes = weight, append(changes, CPUWeight{l.tenant, weight})
		}
	}
	return changes
}

func (c *Controller) cpuLevel() float64 {
	byTag := slices.SortedStableFunc(slices.Values(c.active), func(a, b *line) int { return cmp.Compare(a.cpu.tag, b.cpu.tag) })
	level, computing := c.cpuTime, 0
	for _, l := range byTag {
		level = l.cpu.tag
		if computing += l.queues[inline].computing + l.queues[sandboxes].computing; computing >= c.cores+1 {
			break
		}
	}
	return max(level, c.cpuTime)
}
