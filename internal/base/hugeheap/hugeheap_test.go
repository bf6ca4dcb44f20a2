package hugeheap

import (
	"bytes"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestTheHeapIsFoundAsItGrowsAndKeepsItsBytes(t *testing.T) {
	other, err := unix.Mmap(-1, 0, 2*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(other) })
	var blocks [][]byte
	for range 3 {
		blocks = append(blocks, bytes.Repeat([]byte{7}, 2*pageBytes))
		heap := findHeap()
		holds := func(b []byte) bool {
			at := uintptr(unsafe.Pointer(&b[0]))
			return heap.start <= at && at+uintptr(len(b)) <= heap.end
		}
		if collapse(t.Context(), heap); holds(other) {
			t.Fatalf("the heap is %x, and another mapping is at %p", heap, other)
		}
		for _, block := range blocks {
			if !holds(block) || bytes.Count(block, []byte{7}) != len(block) {
				t.Fatalf("the block at %p has changed, or is outside %x", block, heap)
			}
		}
	}
}
