package admission

import (
	"slices"
	"sync/atomic"
)

// Openings
//
// An attempt opens by getting its sandbox and reading its first files, one after another. If a whole backlog opens
// together, all of it gets through together, at the end. The window cannot prevent that, since it hears of a run's reads
// only once the run has ended. So a few attempts open at a time, and each that gets through lets the next begin.
// See journal/coming-back-from-a-power-cut.md.

const (
	// openingsPerCore keeps a core busy while attempts take several times as long to open as on an idle cluster.
	openingsPerCore = 24
	// An attempt has opened once it has neither computed nor called for a whole tick, or after longestOpening.
	longestOpening = 60
)

// openings is the whole worker's.
type openings struct {
	attempts []*Ticket
	// They take turns for a while after any call that was slower than quickCall. With quicker ones, the cores are the limit.
	sawSlowCall atomic.Bool
	inTurnUntil int
}

// mayOpen lets a tenant that has no backlog open one attempt at any time.
func (c *Controller) mayOpen(q *queue) bool {
	return c.ticks >= c.openings.inTurnUntil || len(c.openings.attempts) < openingsPerCore*c.cores || q.opening == 0 && q.standing == 0
}

// open is called as an attempt takes a sandbox's place.
func (t *Ticket) open() {
	o := &t.controller.openings
	t.opening, o.attempts = true, append(o.attempts, t)
	t.queue.opening++
}

// opened may be repeated.
func (t *Ticket) opened() {
	if o := &t.controller.openings; t.opening {
		at := slices.Index(o.attempts, t)
		t.opening, o.attempts = false, slices.Delete(o.attempts, at, at+1)
		t.queue.opening--
	}
}

func (t *Ticket) isActive() bool { return t.computing > 0 || t.busy > 0 && t.blocked == 0 }

// endOpenings is called at each tick.
func (c *Controller) endOpenings() {
	if c.openings.sawSlowCall.Swap(false) {
		c.openings.inTurnUntil = c.ticks + longestOpening
	}
	for _, t := range slices.Backward(c.openings.attempts) {
		if !t.isActive() && c.ticks-t.activeAt > 1 || c.ticks-t.placedAt >= longestOpening {
			t.opened()
		}
	}
}
