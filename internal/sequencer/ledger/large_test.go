package ledger

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestBucketsAreNotAllRebuiltAtOnce(t *testing.T) {
	var table versionTable
	var sizes [1 << bucketBits]int
	count := uint64(0)
	for goal := uint64(120_000); goal < 260_000; goal += goal / 10 {
		first := count == 0
		for ; count < goal; count++ {
			table.set(rand.Uint64(), 1)
		}
		rebuilt := 0
		for bucket, size := range sizes {
			sizes[bucket] = len(table.slots(bucket))
			if sizes[bucket] != size {
				rebuilt++
			}
		}
		if !first && rebuilt > len(sizes)/3 {
			t.Errorf("growing by a tenth to %d keys rebuilt %d buckets", count, rebuilt)
		}
	}
}

// largeState has so many changed keys and directories.
func largeState(changed, dirs int) *State {
	s := NewState(1)
	s.head = 9
	for range changed {
		s.changed.table.set(rand.Uint64(), 1+rand.Uint64N(s.head))
	}
	for i := range dirs {
		s.dirs.add(fmt.Sprint("src/", i), 1)
	}
	s.dirs.add("src", int64(dirs))
	return s
}

func TestASnapshotThatIsTooLargeToSortRestoresTheSameState(t *testing.T) {
	s := largeState(5000, 1000)
	plan := newDirPlan(&s.dirs, newRun(&pb.Accepted{}))
	for dir, gain := range map[string]int64{"src/1": -1, "src/2": 3, "new/dir": 1} {
		plan.add(dir, gain)
	}
	s.dirs.attach(plan)
	var saved bytes.Buffer
	if _, err := s.snapshot(100).WriteTo(&saved); err != nil {
		t.Fatal(err)
	}
	restored, err := Restore(&saved)
	if err != nil {
		t.Fatal(err)
	}
	s.dirs.merge(len(plan.changes))
	same(t, bytes.Equal(encode(t, restored), encode(t, s)), true)
}

func BenchmarkLargeSnapshot(b *testing.B) {
	s := largeState(16<<20, 1<<20)
	b.Run("write", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			_, _ = s.Snapshot().WriteTo(io.Discard)
		}
	})
	var saved bytes.Buffer
	_, _ = s.Snapshot().WriteTo(&saved)
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			if _, err := Restore(bytes.NewReader(saved.Bytes())); err != nil {
				b.Fatal(err)
			}
		}
	})
}
