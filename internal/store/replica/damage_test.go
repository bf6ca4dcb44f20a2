package replica_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (d *disk) restart() {
	ok(errors.Join(d.Sync(), d.Sync()))
	d.losePower(rand.New(rand.NewPCG(0, 0)))
}

// changeSegment replaces a segment's content, or deletes it if change returns nil.
func (d *disk) changeSegment(name string, change func([]byte) []byte) {
	path := "/store/bodies/" + name
	data := change(slices.Clone(must(d.fs.UnsafeGetFileDataBuffer(path))))
	if ok(d.fs.Remove(path)); data != nil {
		file := must(d.fs.Create(path, vfs.WriteCategoryUnspecified))
		must(file.Write(data))
		ok(errors.Join(file.Sync(), file.Close()))
	}
	dir := must(d.fs.OpenDir("/store/bodies"))
	ok(errors.Join(dir.Sync(), dir.Close()))
}

func TestDamageIsSuspectedUntilACleanScrub(t *testing.T) {
	const first, last = "0000000001.segment", "0000000003.segment"
	cut, remove := func(data []byte) []byte { return data[:len(data)-1] }, func([]byte) []byte { return nil }
	for name, harm := range map[string]struct {
		segment string
		change  func([]byte) []byte
		atStart bool
	}{
		"short":        {first, cut, true},
		"last short":   {last, cut, true},
		"missing":      {first, remove, true},
		"last missing": {last, remove, true},
		"flipped":      {first, func(data []byte) []byte { data[500]++; return data }, false},
	} {
		t.Run(name, func(t *testing.T) {
			log := storetest.NewLog(8)
			d, peer := newDisk(t, log), newDisk(t, log)
			for range 5 {
				pieces := log.AddFile("a", make([]byte, 10_000)).Pieces()
				ok(errors.Join(d.Stage(pieces), peer.Stage(pieces)))
			}
			d.apply()
			peer.apply()
			expect := func(when string, suspect bool) {
				t.Helper()
				if d.Condition().Suspect != suspect {
					t.Fatalf("%s, the condition is %+v", when, d.Condition())
				}
			}
			d.restart()
			expect("with no damage", false)
			d.changeSegment(harm.segment, harm.change)
			d.restart()
			expect("at the start", harm.atStart)
			finish(d.NewScrub(true).Step)
			expect("after a scrub that found damage", true)
			ok(d.Stage([]*pb.Piece{{Serial: 1 << 40, Data: []byte("later")}}))
			d.restart()
			finish(d.NewScrub(false).Step)
			expect("after another restart", true)
			finish(d.NewScrub(true).Step)
			finish(d.NewScrub(true).Step)
			expect("after a scrub that found nothing new", false)
			ok(d.Restore(must(peer.Fetch(&pb.Pieces{Pieces: d.Damaged()})).Pieces))
			d.restart()
			if !slices.EqualFunc(d.audit(), peer.audit(), (*pb.AuditRow).EqualVT) || d.Condition() != (replica.Condition{}) {
				t.Fatalf("the repair left the replica different, or in the condition %+v", d.Condition())
			}
		})
	}
}

func TestADamagedStagedPieceIsRepairedOnceItIsUsed(t *testing.T) {
	log := storetest.NewLog(9)
	d := newDisk(t, log)
	ok(errors.Join(d.Stage(log.AddFile("a", make([]byte, 1000)).Pieces()), d.Sync(), d.Sync()))
	must(d.fs.UnsafeGetFileDataBuffer("/store/bodies/0000000001.segment"))[500]++
	for range 2 {
		if finish(d.NewScrub(true).Step); len(d.Damaged()) > 0 {
			t.Fatal("a piece that no commit has used is wanted")
		}
	}
	if d.apply(); len(d.Damaged()) != 1 || d.Condition().Suspect {
		t.Fatalf("the condition is %+v", d.Condition())
	}
}
