package schedule

import "time"

// TickInterval is how often a Window's Tick must be called.
const TickInterval = 100 * time.Millisecond

// A Window bounds the runs that have been sent to workers, and not yet seen to be accepted. Those are what keeps the
// workers busy, and all that the queue costs them. It allows a base, and twice the runs that lately got through in a
// tick. So it triples in each tick while workers have room, and falls back to its base when they have none.
type Window struct {
	waiting int
	passed  int // in this tick
	rate    int // in a tick, lately
}

// HasRoom reports whether one more run may be sent.
func (w *Window) HasRoom(base int) bool { return w.waiting < base+2*w.rate }

// Sent counts a run until Left.
func (w *Window) Sent() { w.waiting++ }

// Left says that a run no longer waits: it was accepted, or else refused.
func (w *Window) Left(accepted bool) {
	w.waiting--
	if accepted {
		w.passed++
	}
}

// Tick ends a tick.
func (w *Window) Tick() { w.rate, w.passed = max(w.passed, w.rate*3/4), 0 }

// CampaignLimit returns how many of a tenant's quota of live runs its campaigns may take.
// The rest is kept for its single runs, which would otherwise be refused for as long as a campaign lasts.
func CampaignLimit(liveRuns int) int { return max(1, liveRuns-max(1, liveRuns/10)) }
