package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestReadingAheadFreesFailedRunsAndChangesNoAnswer(t *testing.T) {
	for seed := range uint64(8) {
		log, random := storetest.NewLog(seed), rand.New(rand.NewPCG(seed, 1))
		steady, stuck := newDisk(t, log), newDisk(t, log)
		all := &pb.Pieces{}
		for i := range 120 {
			pieces := log.Add().Pieces()
			all.Pieces = append(all.Pieces, pieces...)
			ok(steady.Stage(pieces))
			ok(stuck.Stage(pieces))
			if steady.apply(); i < 20 {
				stuck.apply()
				all.Pieces = slices.DeleteFunc(all.Pieces, func(piece *pb.Piece) bool {
					_, ended := log.Outputs[fmt.Sprint("run-", piece.Serial)]
					return ended
				})
			}
		}
		held := func(d *disk) int {
			d.collect(replica.Live{})
			return len(must(d.Fetch(all)).Pieces)
		}
		before := held(stuck)
		ok(stuck.ReadAhead(stuck.feed(0, 1, 2, 3)))
		if after, wanted := held(stuck), held(steady); after > wanted || after == before {
			t.Errorf("seed %d: it has %d pieces of %d, and a replica that has applied the log has %d", seed, after, before, wanted)
		}
		stuck.losePower(random)
		ok(stuck.ReadAhead(stuck.feed(0, 1, 2, 3)))
		if stuck.apply(); !slices.EqualFunc(stuck.audit(), steady.audit(), (*pb.AuditRow).EqualVT) {
			t.Errorf("seed %d: the replicas differ", seed)
		}
	}
}

func TestARunThatFailedInAnotherLogIsNotSkipped(t *testing.T) {
	chunk := &pb.Record{Kind: &pb.Record_Chunk{Chunk: &pb.Chunk{Serial: 1, Mutations: []*pb.Mutation{{Key: "f", Body: &pb.Body{Serial: 1, Size: 1}}}}}}
	failure := &pb.Record{Kind: &pb.Record_End{End: &pb.End{Serial: 1}}}
	d := newDisk(t, &storetest.Log{Entries: []storetest.Entry{{Batch: &pb.Batch{Stamp: 101, Records: []*pb.Record{chunk, failure}}}}})
	ok(d.ReadAhead(d.feed(0, 1, 2, 3)))
	d.log.Entries[0].Batch = &pb.Batch{Stamp: 201, Records: []*pb.Record{chunk}}
	if missing := must(d.Apply(d.feed(0, 1, 2, 3))); len(missing) != 1 {
		t.Errorf("it asks for the pieces %v", missing)
	}
}
