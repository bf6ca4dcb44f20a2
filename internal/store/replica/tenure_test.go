package replica_test

import (
	"errors"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (d *disk) dropAndTakeBack(shard uint32) { ok(errors.Join(d.Drop(shard), d.Hold(shard))) }

func (d *disk) countRows(shard uint32) (rows int) {
	for request := (&pb.CopyRequest{Shard: shard}); ; {
		page := must(d.Copy(request))
		if rows, request.Page = rows+len(page.Keys), page.NextPage; len(request.Page) == 0 {
			return rows
		}
	}
}

func TestARebuildEndsWithItsShardsTenure(t *testing.T) {
	log := storetest.NewLog(1)
	peer, joiner := newDisk(t, log), newDisk(t, log)
	commitNumbered(peer.Replica, 1, 40000)
	rebuild := joiner.NewRebuild(0)
	if must(rebuild.Add(must(peer.Copy(rebuild.Request())))) {
		t.Fatal("the shard fits in one page")
	}
	joiner.dropAndTakeBack(0)
	if _, err := rebuild.Add(must(peer.Copy(rebuild.Request()))); !errors.Is(err, replica.ErrNotHeld) {
		t.Fatalf("the rebuild went on: %v", err)
	}

	rebuild = joiner.NewRebuild(0)
	finish(func() (bool, error) { return rebuild.Add(must(peer.Copy(rebuild.Request()))) })
	if got, want := joiner.countRows(0), peer.countRows(0); got != want {
		t.Fatalf("a new rebuild gave %d rows of %d", got, want)
	}
}

func TestACollectionEndsWithItsShardsTenure(t *testing.T) {
	d := newDisk(t, storetest.NewLog(1))
	commitNumbered(d.Replica, 1, 100)
	collection := must(d.NewCollection(0))
	d.dropAndTakeBack(0)
	commitNumbered(d.Replica, 1, 100)
	ok(d.Sync())
	if _, err := collection.Step(); !errors.Is(err, replica.ErrNotHeld) {
		t.Fatalf("the collection went on: %v", err)
	}
}

func TestTheIncarnationChangesWheneverStagedPiecesMayBeGone(t *testing.T) {
	d := newDisk(t, storetest.NewLog(1))
	seen := map[uint64]bool{d.Incarnation(): true}
	expect := func(after string, fresh bool) {
		t.Helper()
		if seen[d.Incarnation()] == fresh {
			t.Fatalf("after %s, the incarnation is %d, and it has been %v", after, d.Incarnation(), seen)
		}
		seen[d.Incarnation()] = true
	}
	pieces := []*pb.Piece{{Serial: 1, Data: make([]byte, 20_000)}}
	for _, segment := range []string{"0000000001.segment", "0000000002.segment"} {
		ok(errors.Join(d.Stage(pieces), d.Sync(), d.Sync()))
		d.tidy()
		expect("staging and a clean scrub", false)
		must(d.fs.UnsafeGetFileDataBuffer("/store/bodies/" + segment))[500]++
		must(d.Fetch(&pb.Pieces{Pieces: pieces}))
		expect("finding a staged piece damaged", true)
		d.tidy()
		expect("the search for more damage", true)
	}
	d.dropAndTakeBack(0)
	expect("its shard left and came back", true)
}
