package goruntime

import (
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// A heapUse has what the runtime has taken from the system, and two parts of that.
// spare is garbage and free pages, and whatever has been allocated since the last collection. allocated and cycles are totals since the start.
type heapUse struct{ taken, live, spare, allocated, goal, cycles int64 }

func readHeap() heapUse {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	bytes := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return heapUse{taken: bytes(0) - bytes(1), live: bytes(2), spare: bytes(3) + bytes(4) - bytes(2), allocated: bytes(5), goal: bytes(6), cycles: bytes(7)}
}

// trimRest is how many times as long as a trim took must pass before the next.
const trimRest = 4

var trimming atomic.Bool

// hasSpare reports whether the heap's garbage and free pages may be over some bytes. Giving them back takes a collection,
// which is not worth it for under an eighth of what is live.
func hasSpare(bytes int64) bool {
	heap := readHeap()
	return heap.spare > max(bytes, heap.live/8)
}

// TrimHeap starts to give the heap's garbage and free pages back to the system, if they may be over some bytes.
func TrimHeap(spareBytes int64) {
	if !hasSpare(spareBytes) || trimming.Swap(true) {
		return
	}
	go func() {
		start := time.Now()
		debug.FreeOSMemory()
		time.Sleep(trimRest * time.Since(start))
		trimming.Store(false)
	}()
}

// TrimHeapNow is TrimHeap, but returns only once that is done.
func TrimHeapNow(spareBytes int64) {
	if hasSpare(spareBytes) {
		debug.FreeOSMemory()
	}
}
