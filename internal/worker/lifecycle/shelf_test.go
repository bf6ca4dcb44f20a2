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
