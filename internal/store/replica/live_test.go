package replica_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (d *disk) collect(live replica.Live) {
	ok(d.Sync())
	ok(d.Sync())
	for shard := range uint32(storetest.Shards) {
		finish(must(d.NewCollectionOf(shard, live)).Step)
	}
	finish(d.NewScrub(false).Step)
}

func TestOnlyItsOwnRunKeepsAStagedBody(t *testing.T) {
	d := newDisk(t, storetest.NewLog(1))
	var pieces []*pb.Piece
	for serial := range uint64(7) {
		pieces = append(pieces, &pb.Piece{Serial: 10 + serial, Data: []byte("body")})
	}
	ok(d.Stage(pieces))
	expect := func(want ...uint64) {
		t.Helper()
		d.collect(replica.Live{Index: 1, Serials: []uint64{10, 13, 15}})
		var kept []uint64
		for _, piece := range must(d.Fetch(&pb.Pieces{Pieces: pieces})).Pieces {
			kept = append(kept, piece.Serial)
		}
		if !slices.Equal(kept, want) {
			t.Errorf("it has the bodies of %v, not %v", kept, want)
		}
	}
	expect(10, 11, 12, 13, 14, 15, 16) // the entry that it lacks may commit any
	d.log.AddFile("z", nil)
	d.apply()
	expect(10, 13, 15, 16)
}

func TestAReplicaThatIsBehindCollectsUpToItsOwnVersion(t *testing.T) {
	d := newDisk(t, storetest.NewLog(1))
	for i := range 20 {
		ok(d.Stage(d.log.AddFile("z", slices.Repeat([]byte{byte(i)}, 32<<10)).Pieces()))
	}
	d.apply()
	before := d.bodyBytes()
	if d.collect(replica.Live{Index: 100, Horizon: 90}); d.bodyBytes() > before/4 {
		t.Errorf("it holds %d bytes of %d", d.bodyBytes(), before)
	}
	d.checkFiles(t, d.log.Head())
}

func TestAnOutputThatIsCollectedWhileItIsReadIsNotWaitedFor(t *testing.T) {
	d := newDisk(t, storetest.NewLog(1))
	var end *pb.End
	for end.GetOutput().GetSerial() == 0 {
		entry := d.log.AddFile("f", nil)
		ok(d.Stage(entry.Pieces()))
		end = entry.Batch.Records[0].GetEnd()
	}
	run := end.Receipt.Id
	request := &pb.ReadRequest{Shard: uint32(keys.ShardOfName(run, storetest.Shards)), Body: end.Output, Length: 1, Run: run}
	if _, err := d.Read(request); !errors.Is(err, replica.ErrBehind) {
		t.Errorf("before the run's end, a read gave %v", err)
	}
	d.log.Horizon = d.log.Head() + 1
	ok(d.Stage(d.log.AddFile("f", nil).Pieces()))
	d.apply()
	must(d.Read(request))
	d.tidy()
	d.tidy()
	if _, err := d.Read(request); !errors.Is(err, storeapi.ErrCollected) {
		t.Errorf("after the collection, a read gave %v", err)
	}
}
