package admission

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// One account
//
// Each tenant has one tag: the CPU time that it has had, over its weight. The tag says whose run starts next (ready.go),
// and what weight the kernel gives the tenant. So whatever keeps a tenant from its share, it falls behind, and then goes
// first at both.
//
// The tag has what its agents were measured to use, what was done on their behalf, and a guess for each attempt under
// way (bill.go). Attempts that lost to other tenants are taken out. See journal/one-account.md.

const (
	// A tenant's weight in the kernel is multiplied or divided by cpuPriority.
	cpuPriority = 8
	// A tag is at most this many ticks of its tenant's share behind virtual time, and twice as many ahead.
	creditTicks = 10
	// A tenant pays for this part of its CPU at least.
	leastPaid = 0.85
)

// An account is one tenant's.
type account struct {
	tag float64
	// rate is what a nanosecond of CPU adds to the tag, and step what the latest start did.
	rate, step float64
	// measured is all that its agents have used. Without cgroups only their ended commands tell, in computed.
	measured time.Duration
	computed atomic.Int64
	// unbilled is work on its behalf that the tag lacks.
	unbilled atomic.Int64
	// The ticks at which it last started an attempt, and at which it last did that or had CPU.
	startedAt, movedAt int
	weight             float64 // the kernel's
}

// books is what the accounts of one worker have in common.
type books struct {
	// now is virtual time, and latest the highest tag at which an attempt has started in this tick.
	now, latest float64
	// Agents have lately kept busyCores busy, and tenants have been billed for billedCores.
	busyCores, billedCores float64
	billed                 time.Duration // in this tick
	// yield is the commits that tenants have lately landed for their CPU.
	yield float64
}

// tickOfShare returns what a tick adds to a tag, if all tenants compute. Other roles may take most of the cores.
func (c *Controller) tickOfShare() float64 {
	return float64(TickInterval) * max(c.books.billedCores, float64(c.cores)/cpuPriority) / max(c.weight, 1)
}

// slack is how far apart two tags must be for one to be well ahead of the other.
func (c *Controller) slack() float64 { return creditTicks / 2 * c.tickOfShare() }

// bill adds some CPU time to a tenant's tag, with any work on its behalf.
func (c *Controller) bill(l *line, cpu time.Duration) {
	cpu += time.Duration(l.account.unbilled.Swap(0))
	l.account.tag += float64(cpu) * l.account.rate
	c.books.billed += cpu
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
		totals[i] = max(used(l.tenant), time.Duration(l.account.computed.Load()))
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	var busy time.Duration
	var recentCPU, recentCommits float64
	for i, l := range lines {
		cpu := max(totals[i]-l.account.measured, 0)
		l.account.measured, busy = l.account.measured+cpu, busy+cpu
		if l.work.Add(int64(cpu)); cpu > 0 {
			l.account.movedAt = c.ticks
		}
		c.serveCPU(l, float64(cpu))
		c.bill(l, cpu)
		recentCPU, recentCommits = recentCPU+l.service.cpu.at(c.ticks)*l.weight, recentCommits+l.service.commits.at(c.ticks)*l.weight
	}
	b := &c.books
	b.busyCores += gain * (float64(busy)/float64(TickInterval) - b.busyCores)
	b.billedCores += gain * (float64(b.billed)/float64(TickInterval) - b.billedCores)
	b.billed, b.yield = 0, recentCommits/max(recentCPU, 1)
	slices.SortStableFunc(c.active, func(x, y *line) int { return cmp.Compare(x.account.tag, y.account.tag) })
	b.now = max(b.now, c.virtualTime())
	b.latest, c.turns.known = b.now, false
	for _, l := range lines {
		c.balance(l)
		if weight := c.weigh(l); weight != l.account.weight {
			l.account.weight, changes = weight, append(changes, CPUWeight{l.tenant, weight})
		}
	}
	return changes
}

// virtualTime returns the tag of the last tenant that is needed to fill the cores, or else that of the last to start.
// It passes none that waits only for its turn. While nothing is short, nobody owes anything.
func (c *Controller) virtualTime() float64 {
	threads, now := 0, c.books.latest
	if c.queued == 0 && len(c.active) > 0 {
		now = c.active[len(c.active)-1].account.tag + creditTicks*c.tickOfShare()
	}
	for _, l := range c.active {
		if threads += l.computing(); threads > c.cores {
			now = l.account.tag
			break
		}
	}
	for _, l := range c.active {
		for i := range l.queues {
			if q := &l.queues[i]; q.len() > 0 && l.account.tag < now && c.excess(q) == 0 && c.hasRoom(q) {
				now = l.account.tag
			}
		}
	}
	return now
}

// balance bounds a tenant's credit and debt, and sets what its CPU costs. A small share pays for whole runs all the same.
func (c *Controller) balance(l *line) {
	a, credit := &l.account, creditTicks*c.tickOfShare()
	a.tag = min(max(a.tag, c.books.now-credit), c.books.now+2*credit+2*a.step)
	a.rate = c.price(l) * c.partPaid(l) / l.weight
}

// partPaid gives a margin over its share to a tenant that needs one. That may have so few runs in a window that they
// scatter, as the root of their number. Or it lands few commits for its CPU, and is owed more unless it gets all of that.
func (c *Controller) partPaid(l *line) float64 {
	run := float64(max(l.queues[inline].usualCPU, l.queues[sandboxes].usualCPU))
	part := 1 - math.Sqrt(run/(usualWait*c.tickOfShare()*l.weight))/2
	if usual := l.service.cpu.at(c.ticks) * c.books.yield; usual > 0 {
		part = min(part, l.service.commits.at(c.ticks)/usual)
	}
	return max(part, leastPaid)
}

// weigh returns a tenant's weight for the next tick. One that has no runs left keeps that weight until the tick after
// its next has started.
func (c *Controller) weigh(l *line) float64 {
	switch lead, tick := l.account.tag-c.books.now, c.tickOfShare(); {
	case l.runs == 0 || lead < -tick:
		return l.weight * cpuPriority
	case lead > l.account.step+tick:
		return l.weight / cpuPriority
	}
	return l.weight
}
