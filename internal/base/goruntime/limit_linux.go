package goruntime

import (
	"os"
	"runtime/debug"
)

// FitMemory collects garbage sooner once the heap nears a size, unless GOMEMLIMIT is set.
func FitMemory(bytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(bytes)
	}
}
