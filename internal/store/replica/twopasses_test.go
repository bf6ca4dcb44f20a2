package replica_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

type copyPass interface {
	Request() *pb.CopyRequest
	Missing(*pb.CopyReply) ([]*pb.Piece, error)
	Add(*pb.CopyReply) (bool, error)
}

func (d *disk) takePage(pass copyPass, peer *disk) (done bool, err error) {
	page, err := peer.Copy(pass.Request())
	if err != nil {
		return false, err
	}
	ok(d.Restore(must(peer.Fetch(&pb.Pieces{Pieces: must(pass.Missing(page))})).Pieces))
	return pass.Add(page)
}

// pieces names every committed piece.
func (d *disk) pieces() (names []string) {
	for shard := range uint32(storetest.Shards) {
		for request := (&pb.CopyRequest{Shard: shard}); request != nil; {
			page := must(d.Copy(request))
			for _, piece := range page.Pieces {
				names = append(names, fmt.Sprint(shard, ":", piece.Serial, ".", piece.Ordinal, ".", piece.Number))
			}
			if request.Page = page.NextPage; len(page.NextPage) == 0 {
				request = nil
			}
		}
	}
	return names
}

func TestHistoryBringsNoOutputThatTheReceiptsHaveLost(t *testing.T) {
	log := storetest.NewLog(1)
	early, late, d := newPeer(t, log), newPeer(t, log), newUpgraded(t, log)
	for i := range 120 {
		if i == 100 {
			log.Horizon = log.Head()
		}
		pieces := log.Add().Pieces()
		ok(errors.Join(early.Stage(pieces), late.Stage(pieces)))
	}
	early.apply()
	late.apply()
	early.tidy()
	early.tidy()
	for shard := range uint32(storetest.Shards) {
		d.rebuildFrom(early, shard)
		second := d.NewBackfill(shard)
		finish(func() (bool, error) { return d.takePage(second, late) })
	}
	if d.tidy(); !slices.Equal(d.pieces(), early.pieces()) {
		t.Errorf("it keeps %d pieces, and its peer %d", len(d.pieces()), len(early.pieces()))
	}
}

// copySome takes some pages of whichever pass is due from either peer, while those collect. It may give up at any page.
func (f *freeing) copySome(d *disk, shard uint32) {
	var pass copyPass = d.NewRebuild(shard)
	if d.IsPartial(shard) && f.random.IntN(8) > 0 { // or else the log has been trimmed past it
		pass = d.NewBackfill(shard)
	}
	peer, patience := f.replicas[f.random.IntN(2)], []int{10, 1000}[f.random.IntN(2)]
	for done := false; !done && f.random.IntN(patience) > 0; {
		if f.random.IntN(10) == 0 {
			f.grow()
			peer = f.replicas[f.random.IntN(2)]
			peer.apply(shard)
			peer.collectShard(shard)
		}
		if second, is := pass.(*replica.Backfill); is {
			if d.apply(shard); second.Outdated() {
				return
			}
		}
		peer.apply(shard)
		var err error
		if done, err = d.takePage(pass, peer); err != nil {
			return
		}
	}
}

var twoPassSeeds = flag.Uint64("two-pass-seeds", 2, "how many seeds TestTwoPassesCrossedWithRetainAndCrashes tries")

func TestTwoPassesCrossedWithRetainAndCrashes(t *testing.T) {
	for seed := range *twoPassSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			log := storetest.NewLog(seed)
			d := newUpgraded(t, log)
			f := &freeing{T: t, log: log, random: rand.New(rand.NewPCG(seed, 5)), witness: newDisk(t, log), kept: 150}
			f.witness.ignoresHorizon, f.replicas = true, []*disk{newPeer(t, log), newPeer(t, log), d}
			partial := 0
			for range 150 {
				f.grow()
				shard := []uint32{f.random.Uint32N(storetest.Shards), uint32(keys.ShardOfPath(hotFile, storetest.Shards))}[f.random.IntN(2)]
				switch choice, empty := f.random.IntN(10), d.Progress()[shard].AppliedIndex == 0; {
				case choice == 0:
					ok(errors.Join(d.Checkpoint(), d.FlushMemtable()))
					d.losePower(f.random)
				case empty || d.IsPartial(shard) && choice < 7:
					f.copySome(d, shard)
				case choice < 7:
					ok(d.Checkpoint())
					d.dropAndTakeBack(shard)
					ok(d.Sync())
				default:
					if d.apply(shard); !d.IsPartial(shard) {
						d.collectShard(shard)
					}
				}
				if f.compare(d, shard); d.IsPartial(shard) {
					partial++
				}
			}
			for shard := range uint32(storetest.Shards) {
				for d.Progress()[shard].AppliedIndex == 0 || d.IsPartial(shard) {
					f.copySome(d, shard)
				}
			}
			d.apply()
			if d.tidy(); partial == 0 || !slices.EqualFunc(f.witness.audit(), d.audit(), (*pb.AuditRow).EqualVT) || d.Condition().Findings > 0 {
				t.Fatalf("the replicas differ, after %d looks at a partial shard", partial)
			}
		})
	}
}

func TestAPartialShardTakesNoShortCut(t *testing.T) {
	log, runs := storetest.NewLog(1), storetest.UnevenRuns(rand.New(rand.NewPCG(1, 6)))
	peer, behind, d := newPeer(t, log), newPeer(t, log), newUpgraded(t, log)
	log.AddRuns(10, runs)
	behind.apply()
	log.AddRuns(keys.HistoryBlock*3/2, runs)
	peer.apply()
	if newDisk(t, log).NewRebuild(0).Request().CurrentAt != nil {
		t.Error("data that the last release may open would become partial")
	}
	for shard := range uint32(storetest.Shards) {
		d.rebuildFrom(peer, shard)
	}
	ok(d.Sync())
	if d.restart(); d.Progress()[0].DurableIndex > 0 {
		t.Error("a partial shard is durable once it has restarted")
	}
	for must(d.Index()) {
		continue
	}
	log.Horizon = 100 // of which the partial shards do not hear
	log.AddRuns(1, runs)
	peer.apply()
	peer.tidy()
	for shard := range uint32(storetest.Shards) {
		second := d.NewBackfill(shard)
		if _, err := d.takePage(second, behind); err == nil {
			t.Error("a peer that lacks some of the history gave a page")
		}
		finish(func() (bool, error) { return d.takePage(second, peer) })
	}
	d.checkSelection(t, &pb.Selection{Traits: []pb.Selection_Trait{pb.Selection_COMMITTED}})
}

func TestTheRowsOfAnAbandonedCopyRuleOutTwoPasses(t *testing.T) {
	log := storetest.NewLog(1)
	peer, d := newPeer(t, log), newUpgraded(t, log)
	for range 60 {
		ok(peer.Stage(log.Add().Pieces()))
	}
	peer.apply()
	shard := uint32(keys.ShardOfPath(storetest.Paths[0], storetest.Shards))
	for first := d.NewRebuild(shard); !slices.ContainsFunc(must(d.Copy(&pb.CopyRequest{Shard: shard, Page: []byte{0, byte(shard), 'n'}})).Keys, isNameRow); {
		must(d.takePage(first, peer))
	}
	if d.rebuildFrom(peer, shard); d.IsPartial(shard) {
		t.Error("the names that a peer has forgotten since would stay")
	}
}

func isNameRow(key []byte) bool { return key[2] == 'n' }
