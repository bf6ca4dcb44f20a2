package goruntime

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

// heapSize is what the heap is to fit. The collector's limit is lower while memory is short: see GrowAtMost.
var heapSize atomic.Int64

func init() { heapSize.Store(debug.SetMemoryLimit(-1)) } // it only reads the limit

// FitMemory collects garbage sooner once the heap nears a size, unless GOMEMLIMIT is set.
func FitMemory(bytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		heapSize.Store(bytes)
		debug.SetMemoryLimit(bytes)
	}
}

// GrowAtMost has garbage collected before the process takes more than some further bytes, which may be negative. The
// runtime sees to that as it allocates, so it holds however late the next call comes.
// It leaves room for garbage of a quarter of what is live, since with none the collector would run all the time.
func GrowAtMost(bytes int64) {
	const leastGarbage = 16 << 20
	heap := readHeap()
	least := heap.taken - heap.spare + max(heap.live/4, leastGarbage)
	debug.SetMemoryLimit(min(max(heap.taken+bytes, least), heapSize.Load()))
}

// HeapIsTight reports whether live objects fill four fifths of the size that the heap is to fit.
// Beyond that, the collector soon runs all the time.
func HeapIsTight() bool {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()+samples[1].Value.Uint64()) > heapSize.Load()/5*4
}
