package goruntime

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
)

func TestTheHeapGrowsOnlyIntoWhatIsSpare(t *testing.T) {
	const live, size = 256 << 20, 1 << 30
	t.Setenv("GOMEMLIMIT", "")
	defer FitMemory(heapSize.Load())
	FitMemory(size)
	held := make([]byte, live)
	debug.FreeOSMemory()
	for _, step := range []struct{ spare, least, most int64 }{
		{-size, live + live/8, live + live/3},
		{live / 2, live + live/3, live + live/3*2},
		{1 << 40, 2 * live, size},
	} {
		GrowAtMost(step.spare)
		goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		metrics.Read(goal)
		if got := int64(goal[0].Value.Uint64()); got < step.least || got > step.most {
			t.Errorf("with %d bytes to spare, the next collection is at %d", step.spare, got)
		}
		if HeapIsTight() {
			t.Errorf("with %d bytes to spare, a heap that fills a quarter of its size would hold back runs", step.spare)
		}
	}
	runtime.KeepAlive(held)
}
