package storeclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func followingCache() *pathCache {
	cache := newPathCache(tasks.Runtime{}, 1<<20)
	cache.recent = new([1 << 17]uint64)
	return cache
}

func TestRequestsForChangesDoNotOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := followingCache()
		if cache.changesAfter(1) == nil {
			t.Fatal("a new cache does not ask")
		}
		time.Sleep(askTimeout / 2)
		if cache.changesAfter(1) != nil {
			t.Fatal("it asks again before the reply")
		}
		time.Sleep(askTimeout)
		if cache.changesAfter(1) == nil {
			t.Fatal("it still waits for a lost reply")
		}
		cache.apply(&pb.PathChanges{Through: []uint64{1}})
		if cache.changesAfter(1) == nil {
			t.Fatal("it does not ask after a reply")
		}
	})
}

func TestACacheHearsOfChangesInProportionToItsUse(t *testing.T) {
	const requests, tagsPerReply = 2000, 10_000
	for _, usesPerRequest := range []int{0, 1, 10, 100} {
		cache := followingCache()
		cache.keep("a", &file{entry: pb.Entry{Kind: pb.Entry_DIRECTORY}}, 1)
		reply := &pb.PathChanges{Through: []uint64{1}, Tags: make([]uint32, tagsPerReply)}
		heard := 0
		for range requests {
			for range usesPerRequest {
				cache.entry("a", 2, false)
			}
			if cache.changesAfter(1) != nil {
				cache.budget.pay(reply)
				heard += tagsPerReply
			}
		}
		earned := min(requests*usesPerRequest*tagsPerCall, requests*tagsPerReply)
		if heard < earned || heard > earned+savedTags+tagsPerReply {
			t.Errorf("with %d uses for each request, it heard %d tags and had earned %d", usesPerRequest, heard, earned)
		}
	}
}
