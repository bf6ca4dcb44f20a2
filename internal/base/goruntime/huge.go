//go:build linux && !race

package goruntime

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// HugePages marks the addresses that the heap will grow into. Most distributions give huge pages only
// to memory that asks, and Go's runtime does not. A block that is never touched takes no memory, and once it is
// freed the runtime uses its addresses before it maps any more.
func HugePages() {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // fails only on a bad address
	block := make([]byte, min(system.Totalram*uint64(system.Unit)/16, 4<<30))
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // a kernel without them works as before
	debug.FreeOSMemory()
}
