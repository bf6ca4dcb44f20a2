// Package tune sets up Go's runtime for a process that serves.
package tune

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// headroom is how much may be allocated between collections, however small the heap is.
const headroom = 32 << 20

// Memory asks for huge pages, and keeps a small heap from being collected many times a second.
// Setting GOGC turns the second off.
func Memory() {
	adviseHugePages()
	if os.Getenv("GOGC") == "" {
		keepHeadroom(struct{}{})
	}
}

// keepHeadroom runs again after each collection.
func keepHeadroom(struct{}) {
	const smallestHeap = 4 << 20 // the runtime scales this by the percentage too
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	debug.SetGCPercent(int(max(100, 100*headroom/max(samples[0].Value.Uint64(), smallestHeap))))
	runtime.AddCleanup(new(*byte), keepHeadroom, struct{}{})
}
