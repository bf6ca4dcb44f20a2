package lifecycle

import (
	"bytes"
	"io"
	"os"
	"runtime"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
)

func liveBytes() int64 {
	runtime.GC()
	runtime.GC() // the second empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// fullOutput returns an output that has passed its limit.
func fullOutput(t *testing.T) *Output {
	o := &Output{}
	o.shelveIn(func() (branch.Spill, error) { return os.CreateTemp(t.TempDir(), "") }, memorypool.NewPool(0).For("red"))
	t.Cleanup(o.close)
	for i := range limits.OutputSize>>15 + 1 {
		_, _ = o.stream(i%3 == 0).Write(bytes.Repeat([]byte{byte(i)}, 1<<15))
	}
	return o
}

func TestOutputThatWaitsToBeStagedIsNotHeldTwice(t *testing.T) {
	o := fullOutput(t)
	stored := make([]*io.SectionReader, 64)
	before := liveBytes()
	for i := range stored {
		stored[i] = o.encode(nil)
	}
	if each := (liveBytes() - before) / int64(len(stored)); each > batchBytes {
		t.Errorf("a stored form holds %d bytes", each)
	}
	runtime.KeepAlive(stored)
}

func TestTheStoredFormStaysWhileOutputGoesOn(t *testing.T) {
	o := fullOutput(t)
	stored := o.encode(nil)
	before, err := io.ReadAll(io.NewSectionReader(stored, 0, stored.Size()))
	if err != nil {
		t.Fatal(err)
	}
	for range 40 {
		_, _ = o.stream(false).Write(bytes.Repeat([]byte("later"), 1000))
	}
	if after, err := io.ReadAll(stored); err != nil || !bytes.Equal(before, after) {
		t.Errorf("it changed after it was hashed: %v", err)
	}
}

// A passedFile knows how much of what was last written or read has not been passed.
type passedFile struct {
	*os.File
	passed, mostKept int64
}

func (f *passedFile) Pass(offset int64) { f.passed = offset }

func (f *passedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.mostKept = max(f.mostKept, offset+int64(len(p))-f.passed)
	return f.File.WriteAt(p, offset)
}

func (f *passedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.mostKept = max(f.mostKept, offset+int64(len(p))-f.passed)
	return f.File.ReadAt(p, offset)
}

func TestOutputNeedsOnlyItsLatestBatchesCached(t *testing.T) {
	o, file := &Output{}, &passedFile{}
	o.shelveIn(func() (_ branch.Spill, err error) {
		file.File, err = os.CreateTemp(t.TempDir(), "")
		return file, err
	}, memorypool.NewPool(0).For("red"))
	defer o.close()
	for range 128 {
		_, _ = o.stream(false).Write(make([]byte, 1<<15))
	}
	file.passed = 0
	if _, err := io.ReadAll(o.encode(nil)); err != nil || file.mostKept == 0 || file.mostKept > 3*batchBytes {
		t.Errorf("it needed %d bytes cached: %v", file.mostKept, err)
	}
}
