package lifecycle

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestPollsFallOnTheirWorkersBeat(t *testing.T) {
	beats := func(worker string) map[time.Duration]bool {
		start, due := time.Unix(1e9, 0), map[time.Duration]bool{}
		for age := time.Duration(0); age < time.Second; age += time.Millisecond {
			wait := onBeat(worker, start.Add(age), time.Second)
			if wait > time.Second || wait <= time.Second-watchBeat {
				t.Fatalf("a wait of %v became %v", time.Second, wait)
			}
			due[(age+wait)%watchBeat] = true
		}
		return due
	}
	one, other := beats("worker-1"), beats("worker-2")
	for phase := range one {
		if len(one) != 1 || len(other) != 1 || other[phase] {
			t.Fatalf("two workers poll at %v and %v of the beat", one, other)
		}
	}
}

func TestWaitsForReservationsUseNoneOfTheTimeLimit(t *testing.T) {
	for _, wait := range []time.Duration{time.Millisecond, 20 * time.Millisecond, time.Minute} {
		s := newGrantedSession(t, wait)
		for range 1000 {
			if _, _, err := (judge{s}).Reserve(t.Context(), &pb.Footprint{}, 0, nil); err != nil {
				t.Fatal(err)
			}
		}
		if used, waited := s.watch.elapsed(), time.Duration(s.tally.waited.Load()); used != 0 || waited != 1000*wait {
			t.Errorf("waits of %v used %v of the limit, and %v are reported as waiting", wait, used, waited)
		}
	}
}
