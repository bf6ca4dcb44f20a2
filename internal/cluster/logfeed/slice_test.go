package logfeed_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/logfeed"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestEachShardGetsOnlyItsPart(t *testing.T) {
	const shards = 5
	end := &pb.End{Serial: 7, Head: 1, Receipt: &api.Receipt{Id: "run"}, Commit: &pb.Commit{Version: 1, Chunks: 2, Reads: []uint64{9}}}
	for _, path := range []string{"a/1", "b/1", "c/1", "d/1", "e/1", "f/1"} {
		end.Commit.Mutations = append(end.Commit.Mutations, &pb.Mutation{Key: path})
	}
	records := []*pb.Record{{Kind: &pb.Record_Began{Began: &pb.Began{}}}, {Kind: &pb.Record_End{End: end}}}
	encoded, _ := (&pb.Batch{Head: 1, Horizon: 1, Records: records}).MarshalVT()
	for shard := range shards {
		set, _ := logfeed.NewSet(shards, []uint32{uint32(shard)})
		cut, err := set.Cut(encoded)
		var batch pb.Batch
		if err != nil || batch.UnmarshalVT(cut) != nil || len(batch.Records) != 1 || batch.Horizon != 1 {
			t.Fatalf("shard %d gets %v, and the error %v", shard, &batch, err)
		}
		want := end.CloneVT()
		if shard != keys.ShardOfVersion(1, shards) {
			want.Commit.Reads = nil
			want.Commit.Mutations = slices.DeleteFunc(want.Commit.Mutations, func(m *pb.Mutation) bool { return keys.ShardOf(m, shards) != shard })
			if shard != keys.ShardOfName("run", shards) {
				want.Receipt = nil
			}
		}
		if got := batch.Records[0].GetEnd(); !got.EqualVT(want) {
			t.Errorf("shard %d gets %v, not %v", shard, got, want)
		}
	}
	if _, err := logfeed.NewSet(shards, []uint32{shards}); err == nil {
		t.Error("a shard that does not exist was accepted")
	}
}

func TestAnEndGoesOnlyWhereItChangesSomething(t *testing.T) {
	const shards = 12
	mutation, output := &pb.Mutation{Op: pb.Mutation_ADD_COUNTER, Key: "a/counter"}, &pb.Body{Inline: []byte("output")}
	end := &pb.End{Serial: 7, Head: 1, Receipt: &api.Receipt{Id: "run"}, Output: output, Commit: &pb.Commit{Version: 1, Mutations: []*pb.Mutation{mutation}}}
	encoded, _ := (&pb.Batch{Head: 1, Records: []*pb.Record{{Kind: &pb.Record_End{End: end}}}}).MarshalVT()
	history, receipt := keys.ShardOfVersion(1, shards), keys.ShardOfName("run", shards)
	for shard := range shards {
		set, _ := logfeed.NewSet(shards, []uint32{uint32(shard)})
		cut, err := set.Cut(encoded)
		var batch pb.Batch
		if err != nil || batch.UnmarshalVT(cut) != nil || batch.Head != 1 {
			t.Fatalf("shard %d gets %v, and the error %v", shard, &batch, err)
		}
		if needed := shard == history || shard == receipt || shard == keys.ShardOf(mutation, shards); needed != (len(batch.Records) == 1) {
			t.Errorf("shard %d gets %v", shard, &batch)
		} else if needed && output.EqualVT(batch.Records[0].GetEnd().Output) != (shard == history || shard == receipt) {
			t.Errorf("shard %d gets the output %v", shard, batch.Records[0].GetEnd().Output)
		}
		if _, err := set.Cut(encoded[:len(encoded)/2]); err == nil {
			t.Error("half a batch was accepted")
		}
	}
}

// BenchmarkCut gives the time for each run to cut batches of 80 for 24 stores.
func BenchmarkCut(b *testing.B) {
	const shards, runs = 24, 80
	batch := &pb.Batch{Head: runs}
	for i := range uint64(runs) {
		commit := &pb.Commit{Version: i + 1, Reads: make([]uint64, 12), Hash: make([]byte, 32)}
		for j := range 3 {
			commit.Mutations = append(commit.Mutations, &pb.Mutation{Key: fmt.Sprintf("tree/%d/%d/file.txt", i, j), Body: &pb.Body{Sha256: make([]byte, 32)}})
		}
		end := &pb.End{Serial: i, Head: i + 1, Commit: commit, Receipt: &api.Receipt{Id: fmt.Sprint("run-", i), Tenant: "team", Version: i + 1}}
		batch.Records = append(batch.Records, &pb.Record{Kind: &pb.Record_Accepted{Accepted: &pb.Accepted{Serial: i}}}, &pb.Record{Kind: &pb.Record_End{End: end}})
	}
	encoded, _ := batch.MarshalVT()
	var recent logfeed.Recent
	for index := uint64(1); b.Loop(); index++ {
		for store := range uint32(shards) {
			set, _ := logfeed.NewSet(shards, []uint32{store, (store + 7) % shards, (store + 16) % shards})
			if _, err := recent.Cut(set, index, encoded); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*runs), "ns/run")
}

func TestARememberedBatchIsNotTakenForAnother(t *testing.T) {
	var recent logfeed.Recent
	for _, index := range []uint64{1, 1, 257, 1, 257, 513} {
		encoded, _ := (&pb.Batch{Head: index}).MarshalVT()
		if cut, err := recent.Cut(logfeed.Set{true, false}, index, encoded); err != nil || !slices.Equal(cut, encoded) {
			t.Errorf("entry %d is cut to %x, with the error %v", index, cut, err)
		}
	}
}
