package main

import (
	"time"

	"github.com/branchyard/branchyard/internal/cluster/invalidation"
)

// stormWindow is the time in which restarts count as one storm.
const stormWindow = 200 * time.Millisecond

// storms counts the attempts that are lost together, and paces the news of that as gateways do.
type storms struct {
	pacers []invalidation.Pacer // one for each worker; none if attempts hear at once
	window time.Duration
	lost   int // in that window
	worst  int
}

func (s *storms) noteLoss(now time.Duration) {
	if window := now / stormWindow; window != s.window {
		s.window, s.lost = window, 0
	}
	s.lost++
	s.worst = max(s.worst, s.lost)
}

// hears reports whether a doomed attempt is told now. If not, it is in a later round.
func (a *attempt) hears() bool {
	pacers := a.report.storms.pacers
	if len(pacers) == 0 || a.told || a.overridden {
		return true
	}
	pacer := &pacers[a.start.Serial%uint64(len(pacers))]
	pacer.Add(a.start.Serial)
	a.tell(pacer)
	return false
}

func (w *world) tell(pacer *invalidation.Pacer) {
	for _, serial := range pacer.Take(len(w.live) / len(w.report.storms.pacers)) {
		if a := w.bySerial[serial]; a != nil && len(a.current.stale) > 0 {
			a.current.told = true
			a.current.stopIfDoomed()
		}
	}
}

func (w *world) paceRound() {
	for i := range w.report.storms.pacers {
		w.report.storms.pacers[i].NextRound()
		w.tell(&w.report.storms.pacers[i])
	}
	w.after(invalidation.Period, w.paceRound)
}
