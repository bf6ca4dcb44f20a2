package replica_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// fromRows is a page that starts before every name. No later page comes from memory.
var fromRows = []byte{0}

func TestAListingFromMemoryIsTheOneInTheRows(t *testing.T) {
	for seed := range uint64(8) {
		log, random := storetest.NewLog(seed), rand.New(rand.NewPCG(seed, 3))
		d := newDisk(t, log)
		for range 300 {
			if d.take(log.Add()); random.IntN(4) == 0 {
				must(d.Warm())
			}
			for _, dir := range []string{"", "a", "b", "b/c", "in", "in/deep", "odd\x01\xff", "none"} {
				request := &pb.ListRequest{Prefix: dir, Shard: uint32(keys.ShardOfName(dir, storetest.Shards))}
				request.Version = log.Head() - random.Uint64N(min(log.Head()+1, 5))
				got := must(d.List(request)).Entries
				request.Removed, request.Page = true, fromRows
				want := slices.DeleteFunc(must(d.List(request)).Entries, func(e *pb.Entry) bool { return e.Kind == pb.Entry_MISSING })
				if !slices.EqualFunc(got, want, (*pb.Entry).EqualVT) {
					t.Fatalf("seed %d: at version %d, %q has %v and not %v", seed, request.Version, dir, got, want)
				}
			}
		}
	}
}
