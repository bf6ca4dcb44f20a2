package store

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAServingShardReplaysAShortLag(t *testing.T) {
	var shard standing
	now := time.Now()
	if !shard.worthCopying(now) {
		t.Error("a shard that has yet to catch up is not copied")
	}
	shard.current.Store(true)
	if shard.worthCopying(now) || shard.worthCopying(now.Add(lagBeforeCopy/2)) {
		t.Error("a shard that serves is copied after a short lag")
	}
	if !shard.worthCopying(now.Add(lagBeforeCopy)) {
		t.Error("a shard that stays behind is never copied")
	}
}

// It reports no durable index, so the leader would otherwise take it for stalled, and replace it.
func TestAPartialShardIsCreditedWithTheCopiesThatItWaitsBehind(t *testing.T) {
	s, shards := &server{shards: make([]standing, 2)}, []*pb.ShardProgress{{Shard: 0}, {Shard: 1}}
	s.steps.catchUp.Add(7)
	if s.describeProgress(shards, func(shard uint32) bool { return shard == 1 }); shards[0].Steps != 0 || shards[1].Steps != 7 {
		t.Error(shards)
	}
}
