package replica_test

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestStagingPassesARestoreThatWaitsForRows(t *testing.T) {
	log := storetest.NewLog(1)
	d, pieces := newDisk(t, log), log.AddFile("a", make([]byte, 20<<10)).Pieces() // each such file fills a segment
	ok(d.Stage(pieces))
	d.apply()
	const restoredInto = 2
	before, restored, staged := d.bodyBytes(), make(chan error, 1), make(chan error, 1)
	d.WhileWritingRows(func() {
		go func() { restored <- d.Restore(pieces) }()
		for d.bodyBytes() == before {
			runtime.Gosched()
		}
		go func() { staged <- d.Stage(log.AddFile("b", make([]byte, 20<<10)).Pieces()) }()
		select {
		case err := <-staged:
			ok(err)
		case <-time.After(time.Minute):
			t.Fatal("staging waits for the lock on rows")
		}
		for range 3 {
			if must(d.FinishedBefore()) > restoredInto {
				t.Fatal("a segment counts as finished, though its piece has no row")
			}
		}
	})
	ok(errors.Join(<-restored, d.Sync(), d.Sync()))
	d.WhileWritingRows(func() {
		if must(d.FinishedBefore()) <= restoredInto {
			t.Error("the segment is never finished")
		}
	})
	d.apply()
	d.tidy()
	d.checkFiles(t, log.Head())
}

func TestALongFeedIsAppliedInSteps(t *testing.T) {
	const entries = 3 * replica.StepRecords
	log := storetest.NewLog(2)
	steady, late := newDisk(t, log), newDisk(t, log)
	for i := range entries {
		pieces := log.AddFile("a", []byte{byte(i)}).Pieces()
		ok(errors.Join(steady.Stage(pieces), late.Stage(pieces)))
		steady.apply()
	}
	feed := late.feed(0, 1, 2, 3)
	if more, applied := must(late.ApplyStep(feed)), late.Progress()[0].AppliedIndex; !more || applied == 0 || applied > replica.StepRecords {
		t.Fatalf("one hold of the lock applied %d of %d entries", applied, entries)
	}
	must(late.Apply(feed))
	if !slices.EqualFunc(steady.audit(), late.audit(), (*pb.AuditRow).EqualVT) {
		t.Fatal("the replicas differ")
	}
}
