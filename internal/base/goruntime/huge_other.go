//go:build !linux || race

package goruntime

// HugePages does nothing here. The race detector would take seconds to shadow the block, at each start of a node.
func HugePages() {}
