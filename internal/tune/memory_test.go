package tune

import (
	"runtime/metrics"
	"testing"
	"time"
)

func TestASmallHeapGetsItsHeadroom(t *testing.T) {
	t.Setenv("GOGC", "")
	Memory()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	if goal := samples[0].Value.Uint64(); goal < leastHeadroom || goal > 2*leastHeadroom {
		t.Errorf("the next collection is at %d bytes", goal)
	}
}

func TestHeadroomFollowsTheRateOfAllocation(t *testing.T) {
	last := collection{time.Unix(100, 0), 5 << 30}
	for allocated, want := range map[uint64]uint64{1 << 20: leastHeadroom, 100 << 20: 50 << 20, 1 << 30: mostHeadroom} {
		if got := headroom(last, collection{last.at.Add(1999 * time.Millisecond), last.allocated + allocated}); got != want {
			t.Errorf("after %d bytes in two seconds the headroom is %d, not %d", allocated, got, want)
		}
	}
}
