package admission

import "container/list"

// Ready work
//
// A fair queue gives a tenant its share only while the tenant has work in it. More work than that gains nothing: the
// runs only share the cores, all end late, and meanwhile go stale. So a tenant starts a run when its own queues for CPU
// and for the cluster are short, whatever other tenants do. Its runs then end in about the order in which they came.

const (
	// A tenant's queue for CPU has one thread more than the cores, and one more for each run that it ends in queueTicks, or in the
	// time of callsPerRun calls to an idle cluster.
	queueTicks, callsPerRun = 5, 4
	// It has one more for each ageTicks that its youngest run has lasted, so that long runs do not keep a short one out.
	ageTicks = 40
	// Its runs that wait for the cluster may come to this many windows.
	callingWindows = 2
)

// ready counts what a queue's started runs do.
type ready struct {
	computing int       // threads
	calling   int       // runs that wait for the cluster
	running   list.List // the tickets that have places, oldest first
	ends      rate
}

func (c *Controller) wantsCPU(q *queue) bool {
	ticks := queueTicks + callsPerRun*c.window.unloaded/float64(TickInterval)
	most := c.cores + 1 + int(q.ends.at(c.ticks)*ticks)
	if youngest := q.running.Back(); youngest != nil {
		most += (c.ticks - youngest.Value.(*Ticket).placedAt) / ageTicks
	}
	return q.computing < most
}

func (c *Controller) wantsCalls(q *queue) bool {
	return float64(q.calling) < callingWindows*c.window.size
}

// mayPlace reports whether an attempt may begin.
func (c *Controller) mayPlace(q *queue) bool { return c.wantsCPU(q) && c.hasRoom(q) }
