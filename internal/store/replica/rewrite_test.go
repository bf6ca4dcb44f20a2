package replica_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/workspace/delta"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const rewritten = "hot"

func (d *disk) take(entry storetest.Entry) {
	ok(d.Stage(entry.Pieces()))
	d.apply()
}

func (d *disk) lookUp(known uint64) *pb.Entry {
	entry := &pb.Entry{}
	request := &pb.LookupRequest{Version: d.log.Head(), Names: []string{rewritten}, Known: []uint64{known}, Content: true}
	ok(entry.UnmarshalVT(must(d.Lookup(request)).Entries[0]))
	return entry
}

func (d *disk) has(base delta.Base) bool {
	piece := &pb.Piece{Shard: uint32(keys.ShardOfPath(rewritten, storetest.Shards)), Serial: base.Serial, Ordinal: uint32(base.Ordinal)}
	return len(must(d.Fetch(&pb.Pieces{Pieces: []*pb.Piece{piece}})).Pieces) > 0
}

func TestABaseIsKeptExactlyWhileAVersionNeedsIt(t *testing.T) {
	log, random := storetest.NewLog(1), rand.New(rand.NewPCG(1, 1))
	d := newDisk(t, log)
	d.take(log.AddFile(rewritten, bytes.Repeat([]byte("a line of text\n"), 200)))
	bases, deltas := []delta.Base{delta.Under(d.lookUp(0))}, 0
	for range 100 {
		log.Horizon = log.Head() + 1
		d.take(log.AddRewrites(rewritten, 1))
		ok(d.Sync())
		ok(d.Sync())
		if d.tidy(); random.IntN(4) == 0 {
			d.losePower(random)
			d.apply()
			d.tidy()
		}
		d.checkFiles(t, log.Head())
		if file := d.lookUp(0); len(file.Body.Delta) > 0 {
			deltas++
		} else {
			bases = append(bases, delta.Under(file))
		}
	}
	if deltas < 80 || len(bases) < 3 {
		t.Fatalf("there were %d deltas and %d bases", deltas, len(bases))
	}
	for i, base := range bases {
		if last := i == len(bases)-1; d.has(base) != last {
			t.Errorf("base %d of %d is kept: %t", i+1, len(bases), !last)
		}
	}
}

func TestContentThatFollowsFromTheKnownVersionIsNotSent(t *testing.T) {
	log := storetest.NewLog(1)
	d := newDisk(t, log)
	d.take(log.AddFile(rewritten, bytes.Repeat([]byte("replaced\n"), 200)))
	d.take(log.AddFile(rewritten, bytes.Repeat([]byte("a line of text\n"), 200)))
	earlier := d.lookUp(0)
	d.take(log.AddRewrites(rewritten, 3))
	want, file := log.Versions[log.Head()].Files[rewritten], d.lookUp(earlier.Version)
	if file.HasContent || !bytes.Equal(must(delta.Advance(earlier, file.Body.Delta)), want) {
		t.Errorf("a caller with the base was sent %v", file)
	}
	for _, known := range []uint64{0, earlier.Version - 1, log.Head() + 1} {
		if !bytes.Equal(d.lookUp(known).Content, want) {
			t.Errorf("a caller with version %d was not sent the content", known)
		}
	}
}
