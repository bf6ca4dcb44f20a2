package worker

import (
	"bytes"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// cachedBytes needs the temporary folder to be on a disk.
func cachedBytes(t *testing.T, s *spill) int {
	mapped, err := unix.Mmap(int(s.file.Fd()), 0, int(s.counted), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(mapped) //nolint:errcheck // it fails only for a wrong range
	pages := make([]byte, len(mapped)/unix.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	return bytes.Count(pages, []byte{1}) * unix.Getpagesize()
}

func TestSpillsGiveBackTheirPagesOnlyWhenTheyCrowdTheMemory(t *testing.T) {
	const size = 16 << 20
	all := &spills{dir: t.TempDir(), fs: &smallDisk{free: 1 << 30}}
	opened, err := all.open("red")
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	file, written := opened.(*spill), bytes.Repeat([]byte("line"), size/4)
	if _, err := file.WriteAt(written, 0); err != nil {
		t.Fatal(err)
	}
	if all.fitIn(8 * size); all.crowded.Load() {
		t.Error("an eighth of the free memory counts as crowding it")
	}
	all.fitIn(size)
	file.Pass(size)
	if cached := cachedBytes(t, file); cached > size/4 {
		t.Errorf("%d bytes are still cached", cached)
	}
	read := make([]byte, size)
	if _, err := file.ReadAt(read, 0); err != nil || !bytes.Equal(read, written) {
		t.Errorf("it gave back other bytes: %v", err)
	}
}
