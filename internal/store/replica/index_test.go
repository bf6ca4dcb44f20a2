package replica_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// checkSelection wants each shard to give exactly the log's ends from its horizon up to its version. It returns how many blocks that took.
func (d *disk) checkSelection(t *testing.T, only *pb.Selection) (blocks int) {
	t.Helper()
	unselected := func(end *pb.End) bool { return !storeapi.Selects(only, end.Receipt) }
	selected := slices.DeleteFunc(d.log.Ends(), unselected)
	for shard := range uint32(storetest.Shards) {
		at := must(d.State(&pb.StateRequest{Shard: shard}))
		want := slices.DeleteFunc(slices.Clone(selected), func(end *pb.End) bool {
			return keys.ShardOfVersion(end.Head, storetest.Shards) != int(shard) || end.Head < at.Horizon || end.Head >= at.Version
		})
		var got []*pb.End
		for _, block := range slices.Backward(must(d.Blocks(&pb.BlocksRequest{Shard: shard, Only: only, Newest: at.Version / keys.HistoryBlock})).Blocks) {
			first, end := max(block*keys.HistoryBlock, at.Horizon), min((block+1)*keys.HistoryBlock, at.Version)
			if blocks++; first < end {
				got = append(got, must(d.History(&pb.HistoryRequest{First: first, Last: end - 1, Uncommitted: true, Only: only})).Ends...)
			}
		}
		if got = slices.DeleteFunc(got, unselected); !slices.EqualFunc(got, want, (*pb.End).EqualVT) {
			t.Fatalf("shard %d has %d ends of %v, want %d", shard, len(got), only, len(want))
		}
	}
	return blocks
}

func TestTheIndexOmitsNothingWhateverInterruptsIt(t *testing.T) {
	for seed := range uint64(2) {
		log, random := storetest.NewLog(seed), rand.New(rand.NewPCG(seed, 3))
		peer, d := newDisk(t, log), newDisk(t, log)
		for range 36 {
			if random.IntN(10) == 0 {
				log.Horizon = max(log.Horizon, log.Head()/2)
			}
			runs := storetest.UnevenRuns(random)
			log.AddRuns(random.IntN(600), func() *api.Receipt {
				receipt := runs()
				if random.IntN(4000) == 0 { // the clock has jumped
					receipt.EndedUnixNs = -random.Int64N(15000)
				}
				return receipt
			})
			peer.apply()
			switch shard := random.Uint32N(storetest.Shards); random.IntN(9) {
			case 0:
				d.losePower(random)
			case 1:
				ok(d.FlushMemtable())
			case 2:
				d.tidy()
			case 3:
				ok(d.Drop(shard))
				ok(d.Hold(shard))
				fallthrough
			case 4:
				peer.tidy()
				d.rebuildFrom(peer, shard)
			default:
				d.apply()
			}
			if random.IntN(2) == 0 {
				must(d.Index())
			}
			traits := []pb.Selection_Trait{pb.Selection_Trait(random.IntN(5)), pb.Selection_Trait(1 + random.IntN(4))}
			d.checkSelection(t, &pb.Selection{Tenant: []string{"", "quiet", "rare"}[random.IntN(3)], Traits: traits})
			if random.IntN(3) == 0 {
				d.checkSelection(t, &pb.Selection{BeforeUnixNs: new(random.Int64N(int64(log.Head())/2+1) - 2000)})
			}
		}
		d.apply()
		for must(d.Index()) {
			continue
		}
		if blocks := d.checkSelection(t, &pb.Selection{Tenant: "absent", Traits: []pb.Selection_Trait{pb.Selection_COMMITTED}}); blocks > 1 {
			t.Errorf("a tenant without runs has %d blocks", blocks)
		}
		if blocks := d.checkSelection(t, &pb.Selection{BeforeUnixNs: new(int64(-15000))}); blocks > 1 {
			t.Errorf("%d blocks reach back before the first run", blocks)
		}
		log.Horizon = log.Head()
		log.AddRuns(0, nil)
		d.apply()
		for d.tidy(); must(d.Index()); {
			continue
		}
		if rows := d.IndexRows(); rows > storetest.Shards {
			t.Errorf("%d rows of the index outlive the history", rows)
		}
	}
}

func TestTheIndexFindsATimeAfterTheClockJumpedBack(t *testing.T) {
	log, runs := storetest.NewLog(1), storetest.UnevenRuns(rand.New(rand.NewPCG(1, 7)))
	for log.Head() < (storetest.Shards+1)*keys.HistoryBlock {
		log.AddRuns(100, func() *api.Receipt {
			receipt := runs()
			if receipt.EndedUnixNs = 1000 + int64(log.Head()); log.Head() == storetest.Shards*keys.HistoryBlock+1 {
				receipt.EndedUnixNs = -int64(log.Head())
			}
			return receipt
		})
	}
	d := newDisk(t, log)
	for d.apply(); must(d.Index()); {
		continue
	}
	d.checkSelection(t, &pb.Selection{BeforeUnixNs: new(int64(1010))})
}
