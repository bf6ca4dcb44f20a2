//go:build !linux

package tune

// FitMachine does nothing here.
func FitMachine() {}
