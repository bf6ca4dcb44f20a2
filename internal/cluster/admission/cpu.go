package admission

import (
	"cmp"
	"slices"
	"time"
)

// CPU
//
// The kernel divides the cores by weight among the threads that are runnable. It forgets at once, and it does not see
// what the worker and other nodes do for a tenant. So each tenant has a tag: all its work, over its weight. Those whose
// tags are behind virtual time go first, and those that are ahead go last.

const (
	// A tenant's weight is multiplied or divided by cpuPriority.
	cpuPriority = 8
	// A tag stays within this many ticks of virtual time.
	creditTicks = 5
	// A tenant that leaves turns at the gate for commits unused pays this part of its work. The promise owes it
	// those commits unless it has had its whole share of CPU, and a queue errs by a few percent.
	discount = 0.85
)

type cpuAccount struct {
	tag     float64
	used    time.Duration // by its agents
	charged int64         // the part of its work that the tag has
	cores   float64       // that its agents have lately kept busy
	weight  float64       // the kernel's
}

// A CPUWeight is a tenant's new weight for the kernel's scheduler.
type CPUWeight struct {
	Tenant string
	Weight float64
}

// ShareCPU must be called before each Tick. used returns all the CPU time that a tenant's agents have had on this worker.
func (c *Controller) ShareCPU(used func(tenant string) time.Duration) (changes []CPUWeight) {
	if c.fifo {
		return nil
	}
	c.mutex.Lock()
	lines := slices.Clone(c.active)
	c.mutex.Unlock()
	totals := make([]time.Duration, len(lines))
	for i, l := range lines {
		totals[i] = used(l.tenant)
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.busyCores = 0
	for i, l := range lines {
		c.chargeCPU(l, totals[i])
		c.busyCores += l.cpu.cores
	}
	c.advanceCPUTime(lines)
	for _, l := range lines {
		if weight := c.weighCPU(l); weight != l.cpu.weight {
			l.cpu.weight, changes = weight, append(changes, CPUWeight{l.tenant, weight})
		}
	}
	return changes
}

func (c *Controller) chargeCPU(l *line, total time.Duration) {
	a := &l.cpu
	used := max(total-a.used, 0)
	a.cores += gain * (float64(used)/float64(TickInterval) - a.cores)
	c.serveCPU(l, float64(used))
	work := l.work.Add(int64(used))
	cost := float64(work - a.charged)
	if l.flows[commits].tag < c.gates[commits].now {
		cost *= discount
	}
	a.used, a.charged = max(a.used, total), work
	a.tag += cost * c.price(l) / l.weight
}

// advanceCPUTime moves virtual time to the tag of the last tenant that is needed to fill the cores, in order of tags.
func (c *Controller) advanceCPUTime(lines []*line) {
	slices.SortStableFunc(lines, func(a, b *line) int { return cmp.Compare(a.cpu.tag, b.cpu.tag) })
	computing := 0
	for _, l := range lines {
		c.cpuTime = max(c.cpuTime, l.cpu.tag)
		computing += l.queues[inline].computing + l.queues[sandboxes].computing
		if computing > c.cores {
			return
		}
	}
}

// weighCPU bounds a tenant's credit and debt, and returns its weight for the next tick. One that has no runs left keeps
// that weight until the tick after its next has started.
func (c *Controller) weighCPU(l *line) float64 {
	tick := float64(c.cores) * float64(TickInterval) / c.weight // of virtual time, if all tenants compute
	l.cpu.tag = min(max(l.cpu.tag, c.cpuTime-creditTicks*tick), c.cpuTime+creditTicks*tick)
	switch {
	case l.runs == 0 || l.cpu.tag < c.cpuTime-tick:
		return l.weight * cpuPriority
	case l.cpu.tag > c.cpuTime+tick:
		return l.weight / cpuPriority
	}
	return l.weight
}
