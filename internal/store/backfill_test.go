package store_test

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/gateway/verify"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAStoreWithALongHistoryToCopyIsReadyOnlyOnceItHasAll(t *testing.T) {
	c, runs := storetest.NewCluster(t, 5), storetest.UnevenRuns(rand.New(rand.NewPCG(1, 1)))
	c.Configure(func(config *pb.Config) { config.Trust = &pb.Trust{OldestRelease: upgrade.This} })
	c.Stop(2)
	c.Grow(40)
	for range 65 {
		c.Publish(c.Log.AddRuns(keys.HistoryBlock, runs))
	}
	c.Grow(10)
	c.AwaitShards(0, storetest.Shards)
	c.AwaitShards(1, storetest.Shards)
	first, err := storeapi.State.Call(c.Context, c.Peers.To(c.Config().Nodes[0].Address), &pb.StateRequest{})
	if err != nil || first.Version <= 64*keys.HistoryBlock {
		t.Fatalf("the history is too short for two passes: %v, %v", first, err)
	}
	c.Trim()
	if err := os.RemoveAll(c.Dir(2)); err != nil {
		t.Fatal(err)
	}
	c.Start(2)
	c.Grow(10)
	c.AwaitShards(2, storetest.Shards)
	for shard := range uint32(storetest.Shards) {
		if state, err := storeapi.State.Call(c.Context, c.Peers.To(c.Config().Nodes[2].Address), &pb.StateRequest{Shard: shard}); err != nil || state.WholeFrom > 0 {
			t.Fatalf("the store is ready with %v, %v", state, err)
		}
	}
	c.Stop(0)
	c.Stop(1)
	if report, err := verify.Run(c.Context, c.Client, c.Peers, c.Config(), c.Log.Head()); err != nil || !report.Ok || report.Commits != c.Log.Head() {
		t.Fatalf("the report is %v, and the error %v", report, err)
	}
}
