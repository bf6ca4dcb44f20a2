package goruntime

import (
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// trimRest is how many times as long as a trim took must pass before the next.
const trimRest = 4

var trimming atomic.Bool

// TrimHeap starts to give the heap's garbage and free pages back to the system, if they may be over some bytes.
// That takes a collection, so it does nothing for under an eighth of what is live.
func TrimHeap(spareBytes int64) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	live := int64(samples[2].Value.Uint64())
	spare := int64(samples[0].Value.Uint64()+samples[1].Value.Uint64()) - live
	if spare <= max(spareBytes, live/8) || trimming.Swap(true) {
		return
	}
	go func() {
		start := time.Now()
		debug.FreeOSMemory()
		time.Sleep(trimRest * time.Since(start))
		trimming.Store(false)
	}()
}
