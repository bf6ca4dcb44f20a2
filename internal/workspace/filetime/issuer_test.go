package filetime

import (
	"math/rand/v2"
	"testing"
)

// The clock ticks in milliseconds and sometimes goes back, so it does nothing to keep writers apart.
func TestNoTwoWritesOnAWorkerShareATimeWhateverItsClockSays(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var issuer Issuer
	views := make([]View, 20)
	taken := map[int64]bool{}
	now := start
	for range 20_000 {
		now += []int64{0, 0, 0, 1e6, 50e6, -2e6}[random.IntN(6)]
		view := &views[random.IntN(len(views))]
		if view.Issuer == nil || random.IntN(4) == 0 {
			*view = Begin(now, 1)
			view.Issuer = &issuer
		}
		before := view.latest
		ns := view.Write(now)
		if taken[ns] || ns <= before || Stored(ns) == ns {
			t.Fatalf("after %d, a write got %d (taken: %v)", before, ns, taken[ns])
		}
		taken[ns] = true
	}
	now += second
	if got := issuer.issue(now); got-now >= Step {
		t.Errorf("after a pause a write is %d ns ahead", got-now)
	}
}
