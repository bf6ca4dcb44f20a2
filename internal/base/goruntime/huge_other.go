//go:build !linux

package goruntime

// HugePages does nothing here.
func HugePages() {}
