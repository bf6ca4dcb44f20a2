package store

import (
	"testing"
	"time"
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
