package filetime

import (
	"math/rand/v2"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The clock ticks in milliseconds and sometimes goes back, so it does nothing to keep writers apart.
func TestNoTwoWritesOnAWorkerShareATimeWhateverItsClockSays(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var issuer Issuer
	views := make([]View, 20)
	taken := map[int64]bool{}
	now := start
	old := &pb.Entry{Kind: pb.Entry_FILE, Size: 5, Version: 1, MtimeNs: start}
	for range 20_000 {
		now += []int64{0, 0, 0, 1e6, 50e6, -2e6}[random.IntN(6)]
		view, size := &views[random.IntN(len(views))], 5+random.Uint64N(2)
		if view.Issuer == nil || random.IntN(4) == 0 {
			*view = View{Issuer: &issuer}
			view.Committed(old.Version, old.MtimeNs)
		}
		before := view.latest
		ns := view.Replace(now, view.Write(now, old.Version), old, size)
		if taken[ns] || ns <= before || Stored(ns) == ns {
			t.Fatalf("after %d, a write got %d (taken: %v)", before, ns, taken[ns])
		}
		taken[ns] = true
		if random.IntN(200) == 0 {
			old.Version, old.MtimeNs = old.Version+1, Stored(Replacing(now, old, size))
		}
	}
	now += 10 * maxLead
	if got := issuer.issue(now, now); got-now >= Step || issuer.ahead.Len() > 0 {
		t.Errorf("after a pause a write is %d ns ahead, and %d times are kept", got-now, issuer.ahead.Len())
	}
}

func BenchmarkIssue(b *testing.B) {
	for name, lead := range map[string]int64{"at the clock": 0, "a second ahead": second} {
		b.Run(name, func(b *testing.B) {
			var issuer Issuer
			for now := start; b.Loop(); now += 10_000 {
				issuer.issue(now, now+lead)
			}
		})
	}
}
