//go:build !linux

package goruntime

// FitMachine does nothing here.
func FitMachine() {}
