package storeclient

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// rewrites is a history in which each version rewrites one of a few files. Version 1 writes them all.
type rewrites []string

const modelShards = 3

func (h rewrites) versionOf(path string, at uint64) uint64 {
	for at > 1 && h[at] != path {
		at--
	}
	return at
}

// changes answers as a store would that holds some of the shards, lags, and has forgotten a part of its log.
func (h rewrites) changes(after []uint64, random *rand.Rand) *pb.PathChanges {
	reply := &pb.PathChanges{Through: make([]uint64, modelShards)}
	for shard := range modelShards {
		through := uint64(max(1, len(h)-1-random.IntN(4)))
		if through < after[shard] || random.IntN(3) == 0 {
			continue
		}
		reply.Through[shard] = through
		if random.IntN(20) == 0 {
			reply.Gaps = append(reply.Gaps, uint32(shard))
			continue
		}
		for _, path := range h[after[shard]+1 : through+1] {
			if storeapi.ShardOf(pb.Space_PATHS, path, modelShards) == shard {
				reply.Tags = append(reply.Tags, storeapi.PathTag(path))
			}
		}
	}
	return reply
}

func TestTheCacheIsTrueWhateverOrderRepliesComeIn(t *testing.T) {
	random, history := rand.New(rand.NewPCG(3, 4)), rewrites{"", ""}
	client := New(nil, nil, 1<<20)
	client.FollowChanges()
	cache, hits := client.files, 0
	var replies []func()
	for range 200_000 {
		path := fmt.Sprint(random.IntN(12), "/file")
		version := uint64(max(1, len(history)-1-random.IntN(8)))
		want := history.versionOf(path, version)
		if got := cache.entry(path, version, false); got != nil {
			hits++
			if got.Version != want {
				t.Fatalf("at version %d, %s is cached as of %d, and is of %d", version, path, got.Version, want)
			}
		}
		switch {
		case random.IntN(4) == 0:
			history = append(history, path)
		case random.IntN(8) >= len(replies):
			cache.budget = changeBudget{}
			changes := history.changes(cache.changesAfter(modelShards), random)
			found := fileOf(&pb.Entry{Kind: pb.Entry_FILE, Version: want, HasContent: true})
			replies = append(replies, func() { cache.apply(changes) }, func() { cache.keep(path, found, version) })
		default:
			next := random.IntN(len(replies))
			replies[next]()
			replies = slices.Delete(replies, next, next+1)
		}
	}
	if hits < 20_000 {
		t.Errorf("only %d of the reads were cached", hits)
	}
}
