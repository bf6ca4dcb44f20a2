package goruntime

import (
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// FitMachine collects garbage sooner once the heap nears three quarters of the machine's memory, unless GOMEMLIMIT is set.
// It suits a program that has the machine to itself.
func FitMachine() {
	var system unix.Sysinfo_t
	if os.Getenv("GOMEMLIMIT") == "" && unix.Sysinfo(&system) == nil {
		debug.SetMemoryLimit(int64(system.Totalram * uint64(system.Unit) / 4 * 3))
	}
}
