// Package tune sets up Go's runtime for a process that serves.
package tune

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// However small the heap is, a second's worth of allocation may pass between collections, within these bounds.
const leastHeadroom, mostHeadroom = 32 << 20, 128 << 20

// Memory asks for huge pages, and keeps a small heap from being collected many times a second.
// Setting GOGC turns the second off.
func Memory() {
	adviseHugePages()
	if os.Getenv("GOGC") == "" {
		keepHeadroom(collection{})
	}
}

// A collection is when one ended, and how many bytes had ever been allocated then.
type collection struct {
	at        time.Time
	allocated uint64
}

// keepHeadroom runs again after each collection.
func keepHeadroom(last collection) {
	const smallestHeap = 4 << 20 // the runtime scales this by the percentage too
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	live, now := max(samples[0].Value.Uint64(), smallestHeap), collection{time.Now(), samples[1].Value.Uint64()}
	debug.SetGCPercent(int(max(100, 100*headroom(last, now)/live)))
	runtime.AddCleanup(new(*byte), keepHeadroom, now)
}

func headroom(last, now collection) uint64 {
	perSecond := 1000 * (now.allocated - last.allocated) / uint64(now.at.Sub(last.at).Milliseconds()+1)
	return min(max(perSecond, leastHeadroom), mostHeadroom)
}
