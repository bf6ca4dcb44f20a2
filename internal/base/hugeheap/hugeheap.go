// Package hugeheap puts a busy heap in huge pages, on a kernel that gives them only to those who ask.
// Under the kernel's other settings it does nothing: with always it is needless, and never is the operator's choice.
//
// A busy node mostly waits for memory, and in a virtual machine much of that is for page tables.
// journal/the-leaders-memory.md and journal/a-cheaper-mark.md have what it gains.
package hugeheap

import (
	"bytes"
	"context"
	"os"
	"runtime/metrics"
	"slices"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/base/sleep"
)

const (
	pageBytes = 2 << 20
	// A smaller heap gains little, and would grow by a noticeable part.
	leastHeap = 512 << 20
	// Between passes, the heap grows, and Go splits some pages to give parts of them back.
	passEvery = 10 * time.Second
	// While the kernel copies a page, that page and every fault wait. That takes 10 ms if a virtual machine's host must
	// first supply the memory. So each copy is followed by this many times as long a rest.
	restPerCopy = 10
	setting     = "/sys/kernel/mm/transparent_hugepage/enabled"
)

func mustAsk() bool {
	choices, _ := os.ReadFile(setting)
	return bytes.Contains(choices, []byte("[madvise]"))
}

// Keep moves what a large heap has in small pages into huge ones, little by little, until ctx ends.
func Keep(ctx context.Context) {
	if !mustAsk() {
		return
	}
	inUse := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	for sleep.For(ctx, passEvery) {
		if metrics.Read(inUse); inUse[0].Value.Uint64() >= leastHeap {
			collapse(ctx, findHeap())
		}
	}
}

// A span is some addresses.
type span struct{ start, end uintptr }

// findHeap returns the writable mappings that adjoin a part of the heap. Go grows its heap in one piece, far from all else.
func findHeap() (heap span) {
	self, _ := procfs.Self() // without /proc, there are no mappings
	maps, _ := self.ProcMaps()
	known := uintptr(unsafe.Pointer(unsafe.SliceData(maps))) // a list that grew by appending is in the heap
	for _, m := range slices.DeleteFunc(maps, func(m *procfs.ProcMap) bool { return !m.Perms.Write || m.Inode != 0 }) {
		if m.StartAddr == heap.end {
			heap.end = m.EndAddr
		} else if m.StartAddr <= known {
			heap = span{m.StartAddr, m.EndAddr}
		}
	}
	return heap
}

// collapse changes no byte, so a page that the kernel refuses does no harm.
func collapse(ctx context.Context, heap span) {
	for page := (heap.start + pageBytes - 1) &^ (pageBytes - 1); page+pageBytes <= heap.end && ctx.Err() == nil; page += pageBytes {
		if !mostlyResident(page) {
			continue
		}
		start := time.Now()
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, pageBytes, unix.MADV_COLLAPSE)
		sleep.For(ctx, restPerCopy*time.Since(start))
	}
}

// mostlyResident is false for what Go has not used yet, or has given back. The kernel would fill that.
func mostlyResident(page uintptr) bool {
	resident := make([]byte, pageBytes/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, page, pageBytes, uintptr(unsafe.Pointer(&resident[0])))
	return errno == 0 && 2*bytes.Count(resident, []byte{1}) > len(resident)
}
