package goruntime

import (
	"os"
	"runtime/debug"
)

// CollectLess lets the heap grow to three times what is live, and not two, unless GOGC is set.
// It suits a process with one thread that limits it, since that thread is slower while the collector runs.
func CollectLess() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(200)
	}
}
