package goruntime

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

// FitMemory collects garbage sooner once the heap nears a size, unless GOMEMLIMIT is set.
func FitMemory(bytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(bytes)
	}
}

// HeapIsTight reports whether live objects fill four fifths of the size that the heap is to fit.
// Beyond that, the collector soon runs all the time.
func HeapIsTight() bool {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() > samples[2].Value.Uint64()/5*4
}
