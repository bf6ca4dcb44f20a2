package ledger

import "time"

// The cluster is saturated while some tenant's runs wait long to start. Each tenant is judged by itself: after a
// stall all have had a backlog, and a mean over them would hide a flood just when shares are hardest to keep.

const (
	saturatedWait = 600 * time.Millisecond
	// A saturation counts once it has lasted this long, and until no run has started late for endedSaturation.
	lastingSaturation, endedSaturation = time.Second, 2 * time.Second
	// A mean wait spans half a second of a tenant's starts, and this many at least.
	fewestStarts = 16
)

// A startWait is how long a tenant's runs have lately waited to start.
type startWait struct {
	mean          time.Duration
	lastLate      time.Duration // when one last started late
	lastAmongLate time.Duration // when the mean was last over a quarter of the longest
}

func (w *startWait) at(now time.Duration) time.Duration {
	if now-w.lastLate > endedSaturation {
		return 0
	}
	return w.mean
}

// noteStart clips long waits, so that a few slow workers make no saturation.
func (t *tenant) noteStart(now, waited time.Duration) {
	w, starts := &t.startWait, max(fewestStarts, t.pace.commits/shareWindow.Seconds()/2)
	w.mean = w.at(now)
	w.mean += (min(waited, 2*saturatedWait) - w.mean) / time.Duration(starts)
	if waited >= saturatedWait/2 {
		w.lastLate = now
	}
}

// noteSaturation is called once in each guardPeriod.
func (l *Leader) noteSaturation() {
	l.longestWait = 0
	for _, t := range l.state.tenants {
		l.longestWait = max(l.longestWait, t.startWait.at(l.clock))
	}
	if l.longestWait < saturatedWait {
		l.unsaturated = l.guarded
	}
	for _, t := range l.state.tenants {
		if t.startWait.at(l.clock) >= l.longestWait/4 {
			t.startWait.lastAmongLate = l.guarded
		}
	}
}

func (l *Leader) saturated() bool { return l.guarded-l.unsaturated >= lastingSaturation }

// modest reports whether the cluster is saturated by others, while a tenant's own runs start much sooner.
// That must have lasted, because tenants work off a common backlog at slightly different times.
func (l *Leader) modest(t *tenant) bool {
	return l.saturated() && l.guarded-t.startWait.lastAmongLate >= lastingSaturation
}
