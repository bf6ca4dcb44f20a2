package confine

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// arenaBytes is several times what an init needs. Only the pages that are written take memory.
const arenaBytes = 256 << 10

// An arena is memory outside Go's heap, which holds all that an init reads. A forked process has its parent's memory
// at the same addresses, and init gives up the rest of it.
type arena struct {
	memory []byte
	used   int
}

func newArena() (*arena, error) {
	memory, err := mapMemory(arenaBytes)
	return &arena{memory: memory}, err
}

func (a *arena) free() { _ = unix.Munmap(a.memory) } // it fails only for memory that was never mapped

// keep returns a copy in the arena. The values must point to nothing outside it.
func keep[T any](a *arena, values []T) []T {
	size := len(values) * int(unsafe.Sizeof(*new(T)))
	room := a.memory[a.used : a.used+size]
	a.used += (size + wordBytes - 1) &^ (wordBytes - 1)
	kept := unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(room))), len(values))
	copy(kept, values)
	return kept
}

func mapMemory(bytes int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // it fails on a kernel that has none
	return memory, nil
}

// address is for memory that never moves.
func address[T any](pointer *T) uintptr { return uintptr(unsafe.Pointer(pointer)) }
