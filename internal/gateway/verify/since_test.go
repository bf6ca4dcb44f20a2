package verify_test

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/gateway/verify"
	"github.com/branchyard/branchyard/internal/workspace/hashchain"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Any version may be the base: amid an import, before a directory empties, or at the horizon.
func TestASoundHistoryIsProvedSinceAnyVersion(t *testing.T) {
	c := storetest.NewCluster(t, 3)
	c.Grow(50)
	c.Stop(0) // so that its rows are in files
	c.Start(0)
	c.Log.Horizon = 10
	c.Grow(10)
	for i := range 3 {
		c.AwaitShards(i, storetest.Shards)
	}
	head := c.Log.Head()
	for proved := c.Log.Horizon; proved <= head; proved++ {
		for _, last := range []uint64{min(proved+3, head), head} {
			report, err := verify.Since(c.Context, c.Client, c.Peers, c.Config(), proved, last)
			if err != nil || !report.Ok || report.Commits != last-proved || report.Replicas != 3*storetest.Shards {
				t.Fatalf("from %d to %d, the report is %v, and the error %v", proved, last, report, err)
			}
		}
	}
	if report, err := verify.Since(c.Context, c.Client, c.Peers, c.Config(), 9, head); err == nil {
		t.Errorf("a base that is not kept gave %v", report)
	}
}

func TestADirectoryFromBeforeTheBaseIsCounted(t *testing.T) {
	remove := func(op pb.Mutation_Op, path string) *pb.Mutation { return &pb.Mutation{Op: op, Key: path} }
	x, y := remove(pb.Mutation_DELETE_FILE, "a/x"), remove(pb.Mutation_DELETE_FILE, "a/y")
	for want, mutations := range map[string][]*pb.Mutation{
		`directory "a" holds 0 names`: {x, y},
		`directory "a" holds 1 names`: {x, remove(pb.Mutation_REMOVE_DIR, "a")},
	} {
		c := storetest.NewCluster(t, 1)
		c.Publish(c.Log.AddFile("a/x", nil))
		c.Publish(c.Log.AddFile("a/y", nil))
		entry := c.Log.AddFile("z", nil)
		end := entry.Batch.Records[0].GetEnd()
		end.Commit.Mutations = mutations
		end.Commit.Hash = new(hashchain.Hasher).Commit(c.Log.Ends()[1].Commit.Hash, end, nil)
		c.Publish(entry)
		if report, err := verify.Since(c.Context, c.Client, c.Peers, c.Config(), 2, 3); err != nil || !strings.Contains(report.Problem, want) {
			t.Errorf("the report is %v, and the error %v; want %s", report, err, want)
		}
	}
}

func TestDamageToARunThatFailedAtTheHeadIsFound(t *testing.T) {
	c := storetest.NewCluster(t, 1)
	c.Publish(c.Log.AddFile("f", nil))
	c.Tamper = func(store int, batch *pb.Batch) {
		if end := batch.Records[0].GetEnd(); end.Commit == nil && store == 1 {
			end.Output.Inline[0]++
		}
	}
	failed := c.Log.AddRuns(1, func() *api.Receipt { return &api.Receipt{Outcome: api.Aborted} })
	failed.Batch.Records[0].GetEnd().Output = &pb.Body{Size: 3, Sha256: storeapi.Sum([]byte("out")), Inline: []byte("out")}
	c.Publish(failed)
	for i := range 3 {
		c.AwaitShards(i, storetest.Shards)
	}
	for proved := range uint64(2) {
		if report, err := verify.Since(c.Context, c.Client, c.Peers, c.Config(), proved, 1); err != nil || !strings.Contains(report.Problem, "on store1") {
			t.Errorf("since %d, the report is %v, and the error %v", proved, report, err)
		}
	}
}
