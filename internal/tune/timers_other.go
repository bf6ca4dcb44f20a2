//go:build !linux

package tune

// Timers does nothing on this system.
func Timers() {}
