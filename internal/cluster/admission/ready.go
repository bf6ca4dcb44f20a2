package admission

import "container/list"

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
// queue of twice the usual length. Its weight's part of the cores is the least rate to begin from.
func (c *Controller) refill(q *queue) {
	if !q.sleeps() {
		q.tokens = 0
		return
	}
	part := float64(c.cores) * q.line.weight / c.weight
	rate := max(q.ends.at(c.ticks), part*float64(TickInterval)/float64(q.usualCPU+q.usualWork))
	length := float64(c.excess(q)) / max(rate*queueTicks, 1)
	starts := 0.0
	if length < 2 {
		starts = rate * (1 + (1-length)/2)
	}
	q.tokens = min(max(q.tokens, -1)+starts, 2*starts)
}

// mayPlace reports whether an attempt may begin.
func (c *Controller) mayPlace(q *queue) bool { return c.wantsRun(q) && c.hasRoom(q) }
