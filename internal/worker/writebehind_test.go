package worker

import (
	"bytes"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
)

// fullFile takes only half of each write while it is full.
type fullFile struct {
	*os.File
	full atomic.Bool
}

func (f *fullFile) WriteAt(p []byte, offset int64) (int, error) {
	if !f.full.Load() || len(p) == 0 {
		return f.File.WriteAt(p, offset)
	}
	count, _ := f.File.WriteAt(p[:len(p)/2], offset)
	return count, syscall.ENOSPC
}

func TestWritesThatWereAcceptedSurviveAFullDisk(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	disk, random := &fullFile{File: file}, rand.New(rand.NewPCG(5, 6))
	w := &writeBehind{file: disk}
	defer w.Close()
	const largest = 128 << 10
	want, got := make([]byte, 4*flushBytes), make([]byte, 4*flushBytes)
	offset, refused := 0, 0
	for step := range 300 {
		disk.full.Store(step/30%2 == 1)
		if random.IntN(12) == 0 || offset > len(want)-largest {
			offset = random.IntN(len(want) - largest)
		}
		p := bytes.Repeat([]byte{byte(step)}, random.IntN(largest))
		if _, err := w.WriteAt(p, int64(offset)); err == nil {
			copy(want[offset:], p)
			offset += len(p) - random.IntN(2)*min(len(p), 4096)
		} else if refused++; !disk.full.Load() {
			t.Fatalf("step %d: %v, though there is room", step, err)
		}
		from := random.IntN(largest)
		if _, err := w.ReadAt(got[from:], int64(from)); err != nil || !bytes.Equal(got[from:], want[from:]) {
			t.Fatalf("step %d: it reads other bytes than were written (%v)", step, err)
		}
	}
	if refused == 0 {
		t.Error("no write was refused")
	}
}
