//go:build !linux

package tune

// LazyTimers does nothing on this system.
func LazyTimers(bool) {}
