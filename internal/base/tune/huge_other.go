//go:build !linux

package tune

// HugePages does nothing here.
func HugePages() {}
