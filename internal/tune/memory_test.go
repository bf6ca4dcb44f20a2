package tune

import (
	"runtime/metrics"
	"testing"
)

func TestASmallHeapGetsItsHeadroom(t *testing.T) {
	t.Setenv("GOGC", "")
	Memory()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	if goal := samples[0].Value.Uint64(); goal < headroom || goal > 2*headroom {
		t.Errorf("the next collection is at %d bytes", goal)
	}
}
