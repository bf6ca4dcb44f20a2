package lifecycle

import (
	"testing"
	"time"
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
