package replica_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func publishes(entry storetest.Entry) bool {
	for _, record := range entry.Batch.Records {
		if record.GetEnd().GetCommit().GetChunks() > 0 {
			return true
		}
	}
	return false
}

func TestAnImportLeavesOtherNamesCached(t *testing.T) {
	log := storetest.NewLog(3)
	d := newDisk(t, log)
	ok(d.Stage(log.AddFile("bystander", []byte("unchanged")).Pieces()))
	for imports := 0; imports < 5; {
		entry := log.Add()
		ok(d.Stage(entry.Pieces()))
		d.apply()
		if publishes(entry) {
			imports++
		}
		if !d.IsCached("bystander") {
			t.Fatalf("the cache was emptied by import %d", imports)
		}
		if kept := d.PendingImports(); kept > storetest.Shards {
			t.Fatalf("one import is under way at most, and %d shards keep %d", storetest.Shards, kept)
		}
		d.checkFiles(t, log.Head())
	}
}

func TestAnImportIsWholeAfterARestartBetweenItsChunks(t *testing.T) {
	log, random := storetest.NewLog(4), rand.New(rand.NewPCG(4, 4))
	d := newDisk(t, log)
	for imports := 0; imports < 10; {
		entry := log.Add()
		ok(d.Stage(entry.Pieces()))
		d.apply()
		if publishes(entry) {
			imports++
		} else if hasChunk(entry.Batch) && random.IntN(2) == 0 {
			ok(d.Sync())
			d.losePower(random)
		}
		d.checkFiles(t, log.Head())
	}
}

func hasChunk(batch *pb.Batch) bool {
	return slices.ContainsFunc(batch.Records, func(record *pb.Record) bool { return record.GetChunk() != nil })
}
