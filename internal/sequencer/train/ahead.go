package train

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// The window starts at firstWindow. It grows by one with each landing, and is halved when a run drops out from under others.
	narrowest, firstWindow, widest = 2, 4, 32
	// aheadBytes bounds the changes that one check is put on top of.
	aheadBytes = 4 * batchBytes
	// longestRest is in landings.
	longestRest = 256
)

// A window says how many runs that meet may have started.
type window struct {
	extra  int // over firstWindow
	misses int // in a row
	rest   int // the landings until it opens again
}

func (w *window) size() int {
	if w.rest > 0 {
		return 1
	}
	return firstWindow + w.extra
}

func (w *window) narrow() { w.extra = max((firstWindow+w.extra)/2, narrowest) - firstWindow }

// landed is told whether the run's check was made ahead.
func (w *window) landed(ahead bool) {
	if w.rest = max(w.rest-1, 0); ahead {
		w.extra, w.misses = min(w.extra+1, widest-firstWindow), 0
	}
}

// missed is told of a result that was of no use, though all went to plan. If that keeps happening, the window closes for a while.
func (w *window) missed() {
	if w.extra, w.misses = narrowest-firstWindow, min(w.misses+1, 8); w.misses > 1 {
		w.rest = min(4<<w.misses, longestRest)
	}
}

// early is what a started run has to do with checks that are made ahead.
type early struct {
	// cargo is for others to check on.
	cargo *pb.Cargo
	// isAhead says that its own latest check has others' changes: its passengers', and those of the runs in basis.
	isAhead bool
	basis   []*rider
	// ended says that this check has, and withdrawn that it went badly. The run keeps its place, but nobody builds on it.
	ended, withdrawn bool
	// failed says that it went badly for the check's verdict. That is likely to be the same at its turn.
	failed bool
	// spoiled says that some of the basis will not land.
	spoiled bool
	// tooSoon says that the check meets an earlier one whose changes it lacks. It is about to stop, so nobody builds on it.
	tooSoon bool
	// took is how long its last such check did, and missed says that this was of no use.
	took   time.Duration
	missed bool
	// admitted says that it waits for nobody.
	admitted bool
}

func (t *Train) hearOfCheck(r *rider) {
	if r.Cargo != nil {
		r.cargo = r.Cargo
	}
	r.tooSoon = t.startedTooSoon(r)
	if r.Missed && !r.missed { // what it did not expect, nor did those behind it
		r.missed = true
		t.window.missed()
		t.spoilThoseOn(r)
	}
}

func (t *Train) hearOfEarlyEnd(now time.Duration, r *rider) {
	if r.Early == pb.Turn_NONE || r.ended || r.spoiled || !r.isAhead {
		return
	}
	r.ended, r.took, r.failed = true, max(now-r.began, 1), r.Early == pb.Turn_WENT_BADLY
	if r.withdrawn = r.Early != pb.Turn_WENT_WELL; r.withdrawn && t.spoilThoseOn(r) {
		t.window.narrow()
	}
}

// spoilThoseOn has the checks on top of a run made again, and reports whether there were any.
// One of them that went badly may have done so for that run's sake.
func (t *Train) spoilThoseOn(r *rider) (some bool) {
	for _, other := range t.started {
		if !other.spoiled && slices.Contains(other.basis, r) {
			other.spoiled, other.withdrawn, other.ended, some = true, false, false, true
			t.woken = append(t.woken, other.serial)
		}
	}
	return some
}

// sendAhead returns what a run that lacks the turn is to check on, or nil if it is to wait.
func (t *Train) sendAhead(now time.Duration, r *rider) *pb.Ahead {
	if !r.started || !r.GoesAhead || r.ended && !t.startedTooSoon(r) {
		return nil
	}
	ahead := t.ahead(r)
	cargoes, lacking := cargoOf(ahead)
	if lacking != nil || len(ahead) >= t.window.size() {
		r.isAhead, r.basis, r.ended = false, nil, false
		return nil
	}
	t.board(now, r, cargoes)
	r.begin(now, true, slices.DeleteFunc(ahead, func(other *rider) bool { return other.withdrawn }))
	return &pb.Ahead{Cargoes: cargoes, Own: r.Cargo, Passengers: cargoesOf(r.passengers())}
}

// cargoOf returns the changes of those runs that have not withdrawn, or else one whose changes cannot be had.
func cargoOf(ahead []*rider) (cargoes []*pb.Cargo, lacking *rider) {
	size := 0
	for _, r := range ahead {
		if r.withdrawn {
			continue
		} else if r.cargo == nil {
			return nil, r
		}
		for _, cargo := range append([]*pb.Cargo{r.cargo}, cargoesOf(r.passengers())...) {
			if cargoes, size = append(cargoes, cargo), size+cargo.SizeVT(); size > aheadBytes {
				return nil, ahead[0]
			}
		}
	}
	return cargoes, nil
}
