package replica_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The run that makes a version writes its number to one of a few files, each alone in its directory.
const numberedFiles = 50

func numberedRun(version uint64) string  { return fmt.Sprint("run-", version) }
func numberedPath(version uint64) string { return fmt.Sprintf("d%d/file", version%numberedFiles) }

// commitNumbered makes the versions from first to last, with one log entry each.
func commitNumbered(r *replica.Replica, first, last uint64) {
	reply, pieces := &pb.FeedReply{ThroughIndex: last}, []*pb.Piece{}
	for version := first; version <= last; version++ {
		path, data := numberedPath(version), fmt.Append(nil, version)
		pieces = append(pieces, &pb.Piece{Shard: uint32(keys.ShardOfPath(path, storetest.Shards)), Serial: version, Data: data})
		commit := &pb.Commit{Version: version, Mutations: []*pb.Mutation{{Key: path, Body: &pb.Body{Serial: version, Size: uint64(len(data))}}}}
		end := &pb.End{Serial: version, Head: version, Commit: commit, Receipt: &api.Receipt{Id: numberedRun(version)}}
		batch := &pb.Batch{Head: version, Records: []*pb.Record{{Kind: &pb.Record_End{End: end}}}}
		reply.Entries = append(reply.Entries, &pb.FeedEntry{Index: version, Batch: must(batch.MarshalVT())})
	}
	ok(r.Stage(pieces))
	if missing := must(r.Apply(must(replica.NewFeed(&pb.FeedRequest{FromIndex: first, Shards: []uint32{0, 1, 2, 3}}, reply)))); len(missing) > 0 {
		panic(fmt.Sprint("pieces that were staged are missing: ", missing))
	}
}

// checkNumbered reads what a version wrote in every way that must reveal deferred rows.
func checkNumbered(r *replica.Replica, version uint64) error {
	path, want := numberedPath(version), fmt.Sprint(version)
	looked := &pb.Entry{}
	ok(looked.UnmarshalVT(must(r.Lookup(&pb.LookupRequest{Version: version, Names: []string{path}, Content: true})).Entries[0]))
	listed := must(r.List(&pb.ListRequest{Version: version, Shard: uint32(keys.ShardOfPath(path, storetest.Shards)), Prefix: keys.Parent(path), Content: true}))
	receipt := must(r.Receipt(&pb.ReceiptRequest{Run: numberedRun(version), Index: version}))
	if string(looked.Content) != want || len(listed.Entries) != 1 || string(listed.Entries[0].Content) != want || receipt.End.GetHead() != version {
		return fmt.Errorf("version %d has the entry %v, the listing %v and the receipt %v", version, looked, listed, receipt)
	}
	return nil
}

func TestReadersMissNoRowWhileShardsSettle(t *testing.T) {
	const versions = 3000
	d := newDisk(t, nil)
	commitNumbered(d.Replica, 1, 10)
	var head atomic.Uint64
	var all sync.WaitGroup
	head.Store(10)
	meanwhile := func(step func() error) {
		all.Go(func() {
			for head.Load() < versions {
				if err := step(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	meanwhile(func() error { return checkNumbered(d.Replica, head.Load()-rand.Uint64N(10)) })
	meanwhile(func() error { return checkNumbered(d.Replica, 1+rand.Uint64N(head.Load())) })
	meanwhile(func() error {
		_, err := d.Warm()
		return errors.Join(err, d.Settle(), d.Sync())
	})
	for last := head.Load(); last < versions; last = head.Add(10) {
		commitNumbered(d.Replica, last+1, last+10)
	}
	all.Wait()
}

// A piece that a commit has used is no longer staged, so until its row is settled only the segments know of it.
func TestPowerLossKeepsPiecesWhoseRowsWereDeferred(t *testing.T) {
	for syncs := range 4 {
		log := storetest.NewLog(8)
		d := newDisk(t, log)
		ok(d.Stage(log.AddFile("a", make([]byte, 1000)).Pieces()))
		for range syncs {
			ok(d.Sync())
		}
		d.apply()
		for range syncs % 2 {
			ok(d.Sync())
		}
		d.losePower(rand.New(rand.NewPCG(0, 0)))
		d.apply()
		d.checkFiles(t, 1)
	}
}

func TestARepairOutlastsThePiecesDeferredRow(t *testing.T) {
	log := storetest.NewLog(9)
	d, pieces := newDisk(t, log), log.AddFile("a", make([]byte, 1000)).Pieces()
	ok(d.Stage(pieces))
	d.apply()
	must(d.fs.UnsafeGetFileDataBuffer("/store/bodies/0000000001.segment"))[500]++
	ok(errors.Join(d.Restore(pieces), d.Sync()))
	if d.checkFiles(t, 1); d.Condition().Findings > 0 {
		t.Fatal("the row points at the damaged copy")
	}
}

func TestTheFilterNeverDeniesAReceipt(t *testing.T) {
	const versions = 2000
	d := newDisk(t, storetest.NewLog(1))
	check := func(when string, d *disk, head uint64, warm bool) {
		for warm && must(d.Warm()) {
			continue
		}
		denied := uint64(0)
		for version := uint64(1); version <= head; version++ {
			if d.NoReceipt(&pb.ReceiptRequest{Run: numberedRun(version)}) != nil {
				t.Fatalf("%s, it denies the receipt of version %d", when, version)
			} else if d.NoReceipt(&pb.ReceiptRequest{Run: numberedRun(versions + version)}) != nil {
				denied++
			}
		}
		if warm && denied < head*9/10 {
			t.Errorf("%s, it rules out only %d absent ids of %d", when, denied, head)
		}
	}
	commitNumbered(d.Replica, 1, versions/2)
	check("filled from deferred rows", d, versions/2, true)
	commitNumbered(d.Replica, versions/2+1, versions)
	check("after more commits", d, versions, true)
	if d.NoReceipt(&pb.ReceiptRequest{Run: "absent", Index: versions + 1}) != nil {
		t.Error("it answers for an index that it has not reached")
	}

	rebuilt := newDisk(t, d.log)
	check("empty", rebuilt, 0, true)
	for shard := range uint32(storetest.Shards) {
		rebuilt.rebuildFrom(d, shard)
	}
	check("just rebuilt", rebuilt, versions, false)
	check("rebuilt", rebuilt, versions, true)
	ok(rebuilt.Sync())
	rebuilt.losePower(rand.New(rand.NewPCG(0, 0)))
	check("just restarted", rebuilt, versions, false)
	check("restarted", rebuilt, versions, true)
}

func TestAFlushAtAnyMomentSavesNoPositionWithoutItsRows(t *testing.T) {
	for seed := range uint64(8) {
		log, random := storetest.NewLog(seed), rand.New(rand.NewPCG(seed, 3))
		d := newDisk(t, log)
		for range 40 {
			ok(d.Stage(log.Add().Pieces()))
			d.apply()
			if random.IntN(3) == 0 {
				ok(d.Sync())
			} else if random.IntN(3) == 0 {
				ok(d.FlushMemtable())
				d.losePower(random)
				d.apply()
				d.checkFiles(t, log.Head())
			}
		}
	}
}

func TestCompactionMovesAPieceWhoseRowIsDeferred(t *testing.T) {
	log := storetest.NewLog(10)
	d := newDisk(t, log)
	ok(d.Stage(log.AddFile("z", nil).Pieces()))
	d.apply()
	garbage := []*pb.Piece{{Serial: 1, Ordinal: 1 << 30, Data: make([]byte, 20_000)}}
	ok(d.Stage(append(log.AddFile("a", make([]byte, 1000)).Pieces(), garbage...)))
	ok(errors.Join(d.Stage(garbage), d.Sync(), d.Sync()))
	before := d.bodyBytes()
	d.apply()
	finish(d.NewScrub(false).Step)
	if d.checkFiles(t, log.Head()); d.bodyBytes() >= before || d.Condition().Findings > 0 {
		t.Fatalf("the bodies went from %d to %d bytes, with %d findings of damage", before, d.bodyBytes(), d.Condition().Findings)
	}
}
