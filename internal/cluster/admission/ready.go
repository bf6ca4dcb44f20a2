package admission

import (
	"container/list"
	"os"
	"strconv"
)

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
	computing     int       // threads
	calling       int       // runs that wait for the cluster
	running       list.List // the tickets that have places, oldest first
	sleep, budget float64
	ends          rate
}

func K(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("K_"+name), 64); err == nil {
		return v
	}
	return d
}

var kS, kSure, kCap, kGrow = K("s", 1.5), K("sure", 1), K("cap", 1.25), K("grow", 0)

func (c *Controller) excess(q *queue) int {
	ticks := queueTicks + callsPerRun*c.window.unloaded/float64(TickInterval)
	most := c.cores + 1 + int(q.ends.at(c.ticks)*ticks)
	if youngest := q.running.Back(); youngest != nil {
		most += (c.ticks - youngest.Value.(*Ticket).placedAt) / ageTicks
	}
	return q.computing + 1 - most
}

func (c *Controller) wantsCPU(q *queue) bool {
	if kGrow > 0 && q.sleep > 2*queueTicks && c.backlogged(q.line) {
		return q.budget > 0
	}
	return c.excess(q) <= 0 || q.budget > 0
}

func (c *Controller) pace(q *queue) {
	full := float64(c.cores) * float64(TickInterval) / float64(q.usualCPU+q.usualWork)
	rate := max(q.ends.at(c.ticks), kSure*full*q.line.weight/c.weight)
	stock := rate * kS * min(max(q.sleep-queueTicks, 0), 100)
	excess := float64(max(c.excess(q), 0))
	pace := min(kCap*full, rate*stock/max(excess, 0.5))
	if kGrow > 0 {
		pace = rate * max(1+kGrow*(1-excess/max(stock, 1)), 0)
	}
	if excess >= 2*stock && excess > 0 {
		pace = 0
	}
	q.budget = min(max(q.budget, -1)+pace, 2*pace)
}

func (c *Controller) wantsCalls(q *queue) bool {
	return float64(q.calling) < callingWindows*c.window.size
}

// mayPlace reports whether an attempt may begin.
func (c *Controller) mayPlace(q *queue) bool { return c.wantsCPU(q) && c.hasRoom(q) }
