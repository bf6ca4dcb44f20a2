package admission

import (
	"container/list"

	"github.com/branchyard/branchyard/internal/base/fairqueue"
)

// Ready work
//
// A fair queue gives a tenant its share only while the tenant has work in it. More work than that gains nothing: the
// runs only share the cores, all end late, and meanwhile go stale. So a tenant starts a run when its own queues for CPU
// and for the cluster are short, whatever other tenants do. Its runs then end in about the order in which they came.
//
// A run that sleeps reaches those queues seconds after it starts, so a backlog of them starts at a steady rate instead.

const (
	// A tenant's queue for CPU has one thread more than the cores, and one more for each run that it ends in queueTicks, or in the
	// time of callsPerRun calls to an idle cluster.
	queueTicks, callsPerRun = 5, 4
	// Its runs that wait for the cluster may come to this many windows.
	callingWindows = 2
)

// ready counts what a queue's started runs do.
type ready struct {
	computing int       // threads
	calling   int       // runs that wait for the cluster
	running   list.List // the tickets that have places, oldest first
	suspended bool      // some of those may not be sampled
	// sleep is the ticks by which its usual run sleeps longer than it computes, and tokens its starts if that is long.
	sleep, tokens float64
	starts, ends  rate
}

// excess returns by how many threads or runs one more would make a tenant's queues too long.
func (c *Controller) excess(q *queue) int {
	ticks := queueTicks + callsPerRun*c.window.unloaded/float64(TickInterval)
	most := c.cores + 1 + int(q.ends.at(c.ticks)*ticks)
	return max(q.computing+1-most, 0) + c.excessCalls(q)
}

func (c *Controller) excessCalls(q *queue) int {
	return max(q.calling+1-int(callingWindows*c.window.size), 0)
}

func (r *ready) sleeps() bool { return r.sleep > 2*queueTicks }

func (c *Controller) wantsRun(q *queue) bool {
	if !q.sleeps() {
		return c.excess(q) == 0
	}
	return q.tokens > 0 || c.excess(q) == 0 && !c.backlogged(q.line)
}

// refill gives a tenant whose runs sleep its starts for one tick. They settle at the rate at which its runs end, with a
// queue of twice the usual length. Its part of the cores, with what others leave, is the least rate to begin from.
func (c *Controller) refill(q *queue, cores fairqueue.Division) {
	if !q.sleeps() {
		q.tokens = 0
		return
	}
	// With a short queue, starts exceed the rate. They may fill the cores that others leave, but not overshoot those.
	const overshoot = 1.5
	part := float64(c.cores) * q.line.weight / c.weight
	if c.waitsBesideIdleCores(q) {
		part = max(part, cores.Gives(fairqueue.Claim{Want: float64(c.cores), Weight: q.line.weight})/overshoot)
	}
	rate := max(q.ends.at(c.ticks), part*float64(TickInterval)/float64(q.usualCPU+q.usualWork))
	length := float64(c.excess(q)) / max(rate*queueTicks, 1)
	starts := 0.0
	if length < 2 {
		starts = rate * (1 + (1-length)*(overshoot-1))
	}
	q.tokens = min(max(q.tokens, -1)+starts, 2*starts)
}

// waitsBesideIdleCores reports whether cores are measured to be free, since what others want is only an estimate.
// That measure is a moving mean, so it says nothing of a backlog that is younger than its span.
func (c *Controller) waitsBesideIdleCores(q *queue) bool {
	return !c.coresAreScarce() && q.waited(c.progress) > 1/gain
}

// divideCores divides the cores among the tenants by what each wants. It is called at each tick.
func (c *Controller) divideCores() fairqueue.Division {
	claims := make([]fairqueue.Claim, len(c.active))
	for i, l := range c.active {
		claims[i] = fairqueue.Claim{Want: c.coresWanted(&l.queues[inline]) + c.coresWanted(&l.queues[sandboxes]), Weight: l.weight}
	}
	return fairqueue.Divide(float64(c.cores), claims)
}

// coresWanted returns all of them for a queue whose runs wait though they have room. Any other wants what its runs use now,
// or what those that it has lately started will use when they wake.
func (c *Controller) coresWanted(q *queue) float64 {
	if q.len() > 0 && c.hasRoom(q) {
		return float64(c.cores)
	}
	return max(float64(q.computing), q.starts.at(c.ticks)*float64(q.usualCPU+q.usualWork)/float64(TickInterval))
}

// mayPlace reports whether an attempt may begin.
func (c *Controller) mayPlace(q *queue) bool { return c.wantsRun(q) && c.hasRoom(q) }
