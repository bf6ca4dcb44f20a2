package replica_test

import (
	"bytes"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/workspace/image"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAnImagesPartOutlastsTheHorizonWhileItsKeyNamesIt(t *testing.T) {
	log := storetest.NewLog(1)
	d, key := newDisk(t, log), image.PartKey([]byte("hash"))
	former := log.AddImagePart(key, bytes.Repeat([]byte("a"), 999)).Pieces()
	current := log.AddImagePart(key, bytes.Repeat([]byte("b"), 999)).Pieces()
	ok(d.Stage(former))
	ok(d.Stage(current))
	for range 3 {
		log.Horizon = log.Head()
		log.AddFile("f", nil)
		d.apply()
		d.tidy()
		d.tidy()
	}
	copied := newDisk(t, log)
	copied.rebuildFrom(d, current[0].Shard)
	for _, holder := range []*disk{d, copied} {
		held := func(pieces []*pb.Piece) int { return len(must(holder.Fetch(&pb.Pieces{Pieces: pieces})).Pieces) }
		if held(former) != 0 || held(current) != 1 {
			t.Errorf("it holds %d pieces of the former part, and %d of the current one", held(former), held(current))
		}
	}
}

func TestAReplacedPartStaysUntilTheHorizonPassesItsReplacement(t *testing.T) {
	log := storetest.NewLog(1)
	d, key := newDisk(t, log), image.PartKey([]byte("hash"))
	former := log.AddImagePart(key, bytes.Repeat([]byte("a"), 999)).Pieces()
	log.AddFile("f", nil)
	log.Horizon = log.Head()
	ok(d.Stage(former))
	ok(d.Stage(log.AddImagePart(key, bytes.Repeat([]byte("b"), 999)).Pieces()))
	d.apply()
	for range 3 {
		d.tidy()
	}
	if len(must(d.Fetch(&pb.Pieces{Pieces: former})).Pieces) != 1 {
		t.Error("the part that the key names at the horizon is gone")
	}
}
