package verify_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/gateway/verify"
	"github.com/branchyard/branchyard/internal/workspace/hashchain"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The history of each case is the same: versions 1 and 2 write "hot", and 3 and 4 edit it.
func TestPlantedDifferencesAreNamed(t *testing.T) {
	add := func(m *pb.Mutation) func(*pb.End) {
		return func(end *pb.End) { end.Commit.Mutations = append(end.Commit.Mutations, m) }
	}
	const everywhere = -1
	cases := []struct {
		name    string
		store   int // which one is fed the changed commit
		version uint64
		change  func(*pb.End)
		rehash  bool
		want    string
	}{
		{"mode of an old version", 1, 1, func(end *pb.End) { end.Commit.Mutations[0].Mode++ }, false, `file "hot" on store1 (shard 1) differs`},
		{"body", 1, 2, func(end *pb.End) { end.Commit.Mutations[0].Body.Inline[0]++ }, false, `file "hot" on store1 (shard 1) differs`},
		{"lost write", 2, 1, func(end *pb.End) { end.Commit.Mutations = nil }, false, `file "hot" on store2 (shard 1) is missing`},
		{"extra write", 0, 3, add(&pb.Mutation{Op: pb.Mutation_ADD_COUNTER, Key: "n", Amount: 1}), false, `counter "n" on store0`},
		{"splice", 2, 3, func(end *pb.End) { end.Commit.Mutations[0].Edit.Splices[0].Offset = 0 }, false, `file "hot" on store2 (shard 1) differs`},
		{"receipt", 0, 2, func(end *pb.End) { end.Receipt.Attempts++ }, false, `the receipt of run "run-2" on store0`},
		{"rewritten commit", everywhere, 2, func(end *pb.End) { end.Commit.Mutations[0].Mode++ }, false, "does not follow"},
		{"stale read", everywhere, 4, func(end *pb.End) { end.Commit.Fork, end.Commit.Reads = 2, []uint64{keys.File("hot")} }, true,
			`read something about "hot" at version 2, but version 3 had changed it`},
		{"stale search", everywhere, 4, func(end *pb.End) { // the sum of no hits, though "hot" is there to be listed
			end.Commit.Searches = []*pb.Search{{Sum: make([]byte, 32)}}
		}, true, `a result of "search:*" that had changed`},
		{"edit of an old version", everywhere, 4, func(end *pb.End) { end.Commit.Mutations[0].Edit.BaseVersion = 2 }, true, "edits another version"},
		{"message from nowhere", everywhere, 4, add(&pb.Mutation{Op: pb.Mutation_RECEIVE, Key: "m", Amount: 1}), true, "receives messages that are not in"},
		{"file in no directory", everywhere, 4, add(&pb.Mutation{Key: "d/f", Creates: true, Body: &pb.Body{}}), true, `directory "d" holds 1 names`},
		{"directory with a file", everywhere, 4, add(&pb.Mutation{Op: pb.Mutation_ADD_DIR, Key: "hot"}), true, `directory "hot" holds 0 names`},
		{"part of a batch", everywhere, 4, func(end *pb.End) { end.Receipt.CheckedVersion, end.Receipt.CheckedBy = 5, "run-4" }, true, "has not landed"},
		{"end of a batch", everywhere, 4, func(end *pb.End) { end.Receipt.CheckedVersion, end.Receipt.CheckedBy = 4, "run-3" }, true, "apart from the batch"},
		{"second receipt", everywhere, 4, func(end *pb.End) { end.Receipt.Id = "run-1" }, true, "has a second receipt"},
	}
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := storetest.NewCluster(t, 1)
			if test.store != everywhere {
				// Verify then reads the history from a store that was fed the truth.
				c.Configure(func(config *pb.Config) {
					config.Shards[keys.ShardOfVersion(1, storetest.Shards)].Replicas = []string{fmt.Sprint("store", (test.store+1)%3)}
				})
			}
			c.Tamper = func(store int, batch *pb.Batch) {
				if end := batch.Records[0].GetEnd(); end.Head == test.version && (store == test.store || test.store == everywhere) {
					if test.change(end); test.rehash {
						previous := c.Log.Entries[test.version-2].Batch.Records[0].GetEnd().Commit.Hash
						end.Commit.Hash = new(hashchain.Hasher).Commit(previous, end, nil)
					}
				}
			}
			c.Log.AddFile("hot", []byte("the first content"))
			c.Log.AddFile("hot", []byte(strings.Repeat("the second content", 10)))
			c.Log.AddEdits("hot", 1)
			c.Log.AddEdits("hot", 1)
			for _, entry := range c.Log.Entries {
				c.Publish(entry)
			}
			report, err := verify.Run(c.Context, c.Client, c.Peers, c.Config(), c.Log.Head())
			if err != nil {
				t.Fatal(err)
			}
			if report.Ok || !strings.HasPrefix(report.Problem, fmt.Sprintf("version %d: ", test.version)) || !strings.Contains(report.Problem, test.want) {
				t.Fatalf("the report is %v", report)
			}
			for proved := range test.version {
				report, err := verify.Since(c.Context, c.Client, c.Peers, c.Config(), proved, c.Log.Head())
				if err != nil || report.Ok || !strings.HasPrefix(report.Problem, fmt.Sprintf("version %d: ", test.version)) || !strings.Contains(report.Problem, test.want) {
					t.Errorf("since %d, the report is %v, and the error %v", proved, report, err)
				}
			}
		})
	}
}

// With more versions than spans, the first comparison can say only roughly where a difference is.
func TestADifferenceInALongHistoryIsNamedExactly(t *testing.T) {
	// Its receipt must not lie on the shard that is cut down to one truthful replica.
	wrong := uint64(5004)
	for keys.ShardOfName(fmt.Sprint("run-", wrong), storetest.Shards) == keys.ShardOfVersion(wrong, storetest.Shards) {
		wrong += 3
	}
	c := storetest.NewCluster(t, 1)
	c.Tamper = func(store int, batch *pb.Batch) {
		for _, record := range batch.Records {
			if end := record.GetEnd(); end.Head == wrong && store == 1 {
				end.Receipt.Attempts++
			}
		}
	}
	c.Configure(func(config *pb.Config) {
		config.Shards[keys.ShardOfVersion(wrong, storetest.Shards)].Replicas = []string{"store0"}
	})
	c.Publish(c.Log.AddFile("hot", []byte("content")))
	c.Publish(c.Log.AddFile("cold", nil))
	for range 9 {
		c.Publish(c.Log.AddEdits("hot", 1000))
	}
	report, err := verify.Run(c.Context, c.Client, c.Peers, c.Config(), c.Log.Head())
	if want := fmt.Sprintf(`version %d: the receipt of run "run-%[1]d" on store1`, wrong); err != nil || !strings.HasPrefix(report.Problem, want) {
		t.Fatalf("the report is %v, and the error %v", report, err)
	}
}

func TestStoreThatIsDownIsNoted(t *testing.T) {
	c := storetest.NewCluster(t, 2)
	c.Grow(20)
	c.AwaitShards(0, storetest.Shards)
	c.AwaitShards(1, storetest.Shards)
	c.Stop(2)
	report, err := verify.Run(c.Context, c.Client, c.Peers, c.Config(), c.Log.Head())
	if err != nil || !report.Ok || report.Replicas != 8 || report.Commits != c.Log.Head() || !strings.HasPrefix(report.Notes[0], "store2 was not compared") {
		t.Fatalf("the report is %v, and the error %v", report, err)
	}
}
