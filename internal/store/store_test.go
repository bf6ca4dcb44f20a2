package store_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/gateway/verify"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// checkVersion compares everything that a client can read at one version with the log's own account.
func checkVersion(t *testing.T, c *storetest.Cluster, version uint64) {
	t.Helper()
	ctx, at, want := c.Context, c.Client.At("tenant", version), c.Log.Versions[version]
	paths, dirs := slices.Concat(storetest.Paths, storetest.ImportPaths, []string{"b", "in", "nowhere"}), want.Directories()
	entries, err := at.Lookup(ctx, paths, version%2 == 0)
	ok(t, err)
	for i, path := range paths {
		content, isFile := want.Files[path]
		if kind := entries[i].Kind; isFile != (kind == pb.Entry_FILE) || dirs[path] != (kind == pb.Entry_DIRECTORY) {
			t.Fatalf("version %d: %q is %s", version, path, kind)
		}
		got, err := at.ReadFile(ctx, path, entries[i])
		if ok(t, err); !bytes.Equal(got, content) {
			t.Fatalf("version %d: %q has the wrong content", version, path)
		}
	}
	for _, dir := range append(paths, "") {
		checkListed(t, c, at, dir)
		var names, listed []string
		for _, path := range slices.Concat(slices.Collect(maps.Keys(want.Files)), slices.Collect(maps.Keys(dirs))) {
			if keys.Parent(path) == dir {
				names = append(names, filepath.Base(path))
			}
		}
		entries, err := at.List(ctx, dir, true)
		ok(t, err)
		for _, entry := range entries {
			listed = append(listed, entry.Name)
		}
		if slices.Sort(names); !slices.Equal(names, listed) {
			t.Fatalf("version %d: %q lists %q, not %q", version, dir, listed, names)
		}
	}
	for _, key := range storetest.Keys {
		value, found, err := at.ContextGet(ctx, key)
		wanted, exists := want.Context[key]
		if ok(t, err); found != exists || !bytes.Equal(value, wanted) {
			t.Fatalf("version %d: context key %q is wrong", version, key)
		}
		total, err := at.Counter(ctx, key)
		if ok(t, err); total.Cmp(cmp.Or(want.Counters[key], new(big.Int))) != 0 {
			t.Fatalf("version %d: counter %q is %v, not %v", version, key, total, want.Counters[key])
		}
		messages, count, err := at.Messages(ctx, key, 0, 1000)
		if ok(t, err); count != len(messages) || !slices.EqualFunc(messages, want.Mailboxes[key], bytes.Equal) {
			t.Fatalf("version %d: mailbox %q is wrong", version, key)
		}
		listed, err := at.ContextList(ctx, key, true)
		ok(t, err)
		under := slices.DeleteFunc(slices.Sorted(maps.Keys(want.Context)), func(other string) bool { return !strings.HasPrefix(other, key) })
		if !slices.EqualFunc(listed, under, func(e *pb.Entry, name string) bool {
			return e.Name == name && bytes.Equal(e.Content, want.Context[name])
		}) {
			t.Fatalf("version %d: the context under %q is %v, not %q", version, key, listed, under)
		}
	}
}

// checkListed compares what a listing and the cache say of each name with what a lookup does.
func checkListed(t *testing.T, c *storetest.Cluster, at storeclient.Snapshot, dir string) {
	t.Helper()
	entries, err := at.List(c.Context, dir, false)
	ok(t, err)
	for _, entry := range entries {
		path := keys.Child(dir, entry.Name)
		if got := at.Listed(path, entry).CloneVT(); got != nil {
			want, err := at.Lookup(c.Context, []string{path}, true)
			ok(t, err)
			if got.Name = ""; !got.EqualVT(want[0]) {
				t.Fatalf("version %d: %q is listed as %v, and looked up as %v", at.Version, path, got, want[0])
			}
		}
	}
}

func checkReplicas(t *testing.T, c *storetest.Cluster, replicas uint32) {
	t.Helper()
	report, err := verify.Run(c.Context, c.Client, c.Peers, c.Config(), c.Log.Head())
	if ok(t, err); !report.Ok || report.Replicas != replicas {
		t.Fatalf("verify: %v", report)
	}
}

func TestEveryVersionReadsAsItWas(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	for range 60 {
		c.Grow(1)
		checkVersion(t, c, c.Log.Head())
	}
	for version := range c.Log.Head() {
		checkVersion(t, c, version)
	}
	for run, want := range c.Log.Outputs {
		end, _, err := c.Client.Receipt(c.Context, "tenant", run, uint64(len(c.Log.Entries)))
		ok(t, err)
		output, err := c.Client.RunBody(c.Context, "tenant", run, end.Output)
		if ok(t, err); end.Receipt.Id != run || !bytes.Equal(output, want) {
			t.Fatalf("%s has the wrong receipt or output", run)
		}
	}
	end, index, err := c.Client.Receipt(c.Context, "tenant", "never", 60)
	if ok(t, err); end != nil || index != 60 {
		t.Fatalf("an unknown run has the end %v at index %d", end, index)
	}
	checkReplicas(t, c, 12)
}

func TestOnlyUnchangedPathsAreCurrent(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	for _, path := range []string{"kept", "changed", "changed", "created"} {
		c.Publish(c.Log.AddFile(path, []byte(path)))
	}
	for store := range 3 {
		c.AwaitShards(store, storetest.Shards)
	}
	for path, want := range map[string]int{"kept": 2, "never": 2, "changed": 0, "created": 0} {
		entries, err := c.Client.At("tenant", 2).Current(c.Context, pb.Space_PATHS, []string{"kept", path})
		if ok(t, err); len(entries) != want || want > 0 && string(entries[0].Content) != "kept" {
			t.Errorf("with %q, it gives %v", path, entries)
		}
	}
}

func TestNewRunsWaitForStoresThatHaveABacklog(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 8)
	c.Grow(10)
	for store := range 3 {
		c.AwaitShards(store, storetest.Shards)
	}
	ended := slices.Collect(maps.Keys(c.Log.Outputs))
	c.Throttle(10)
	c.Grow(10)
	// The stores hear of the backlog with their next reply. Until then they say that the run is new.
	for waited := false; !waited && c.Context.Err() == nil; {
		soon, cancel := context.WithTimeout(c.Context, time.Second)
		_, _, err := c.Client.Receipt(soon, "tenant", "new", 0)
		waited = errors.Is(err, context.DeadlineExceeded)
		cancel()
	}
	for _, run := range ended {
		end, _, err := c.Client.Receipt(c.Context, "tenant", run, 0)
		if ok(t, err); end == nil {
			t.Fatalf("%s has no receipt", run)
		}
	}
	checkVersion(t, c, 1)
	c.Throttle(0)
	end, index, err := c.Client.Receipt(c.Context, "tenant", "new", 0)
	if ok(t, err); end != nil || index != 20 {
		t.Fatalf("a new run has the end %v at index %d", end, index)
	}
}

func TestNewRunsWaitForStoresThatHaveNotCaughtUpSinceTheyStarted(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 8)
	c.Grow(10)
	for store := range 3 {
		c.AwaitShards(store, storetest.Shards)
	}
	for store := range 3 {
		c.Stop(store)
	}
	c.Mute(true)
	for store := range 3 {
		c.Start(store)
	}
	soon, cancel := context.WithTimeout(c.Context, time.Second)
	defer cancel()
	if _, index, err := c.Client.Receipt(soon, "tenant", "new", 0); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a new run was let in at index %d: %v", index, err)
	}
	c.Mute(false)
	_, index, err := c.Client.Receipt(c.Context, "tenant", "new", 0)
	if ok(t, err); index != 10 {
		t.Fatalf("a new run was let in at index %d", index)
	}
}

func TestLargeFileWithManyEdits(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 2)
	content := bytes.Repeat([]byte("0123456789abcdefg\n"), 3*storeapi.PieceSize/17)
	c.Publish(c.Log.AddFile("hot", content))
	at := c.Client.At("tenant", 1)
	entries, err := at.Lookup(c.Context, []string{"hot"}, true)
	ok(t, err)
	for _, offset := range []int{0, storeapi.PieceSize - 5, len(content) - 3, len(content) + 1} {
		got, err := at.ReadRange(c.Context, "hot", entries[0], int64(offset), 10)
		if ok(t, err); !bytes.Equal(got, content[min(offset, len(content)):min(offset+10, len(content))]) {
			t.Fatalf("the range at %d is %q", offset, got)
		}
	}
	c.Publish(c.Log.AddEdits("hot", 5))
	for _, version := range []uint64{3, 6, 1, 5, 2} {
		checkVersion(t, c, version)
	}
	c.Publish(c.Log.AddFile("z", content[:5000]))
	c.Publish(c.Log.AddEdits("z", 1100))
	for _, version := range []uint64{8, 100, 230, 1107, 1000, 150, 600} {
		checkVersion(t, c, version)
	}
	checkReplicas(t, c, 12)
}

func TestStoreCatchesUp(t *testing.T) {
	t.Parallel()
	damage := func(pattern string, change func([]byte) []byte) func(*testing.T, string) {
		return func(t *testing.T, dir string) {
			paths, _ := filepath.Glob(filepath.Join(dir, "store", pattern))
			if len(paths) == 0 {
				t.Fatal("there is nothing to damage")
			}
			for _, path := range paths {
				data, err := os.ReadFile(path)
				ok(t, errors.Join(err, os.WriteFile(path, change(data), 0o600)))
			}
		}
	}
	for name, harm := range map[string]func(*testing.T, string){
		"old disk":         func(*testing.T, string) {},
		"empty disk":       func(t *testing.T, dir string) { ok(t, os.RemoveAll(dir)) },
		"truncated tables": damage("rows/*.sst", func(data []byte) []byte { return data[:len(data)/2] }),
		"short segments":   damage("bodies/*", func(data []byte) []byte { return data[:len(data)/2] }),
		"missing segments": func(t *testing.T, dir string) { ok(t, os.RemoveAll(filepath.Join(dir, "store/bodies"))) },
		"damaged manifest": damage("rows/MANIFEST-*", bytes.ToUpper),
	} {
		for _, source := range []string{"log", "peer"} {
			t.Run(name+" from the "+source, func(t *testing.T) {
				t.Parallel()
				c := storetest.NewCluster(t, 3)
				c.Grow(30)
				c.AwaitShards(0, storetest.Shards)
				c.Stop(0)
				c.Grow(30)
				checkVersion(t, c, c.Log.Head())
				if source == "peer" {
					c.AwaitShards(1, storetest.Shards)
					c.AwaitShards(2, storetest.Shards)
					c.Trim()
				}
				harm(t, c.Dir(0))
				c.Start(0)
				c.Grow(10)
				c.AwaitShards(0, storetest.Shards)
				checkReplicas(t, c, 12)
			})
		}
	}
}

func TestAStoreFarBehindCopiesThoughTheLogIsThere(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 7)
	c.Stop(0)
	c.Grow(30)
	c.Publish(c.Log.AddFile("z", bytes.Repeat([]byte("line\n"), 1000)))
	for range 1100 {
		c.Publish(c.Log.AddEdits("z", 1))
	}
	c.AwaitShards(1, storetest.Shards)
	c.AwaitShards(2, storetest.Shards)
	// Had the store replayed the log, it would now differ from its peers.
	c.Tamper = func(store int, batch *pb.Batch) {
		if store == 0 {
			batch.Records = nil
		}
	}
	ok(t, os.RemoveAll(c.Dir(0)))
	c.Start(0)
	c.AwaitShards(0, storetest.Shards)
	checkReplicas(t, c, 12)
}

func TestAShardThatCannotBeCopiedHoldsBackNoOther(t *testing.T) {
	t.Parallel()
	const lost = 0
	c := storetest.NewCluster(t, 8)
	c.Grow(40)
	c.Configure(func(config *pb.Config) { config.Shards[lost].Replicas = []string{"store0"} })
	c.AwaitShards(1, storetest.Shards-1)
	c.AwaitShards(2, storetest.Shards-1)
	c.Stop(0)
	c.Trim()
	ok(t, os.RemoveAll(c.Dir(0)))
	c.Start(0)
	config := c.Config().CloneVT()
	for _, shard := range config.Shards {
		shard.Replicas = []string{"store0"}
	}
	onlyFirst := storeclient.New(c.Peers, func() *pb.Config { return config }, 1<<20)
	c.Grow(5)
	for run := range c.Log.Outputs {
		if keys.ShardOfName(run, storetest.Shards) != lost {
			end, _, err := onlyFirst.Receipt(c.Context, "tenant", run, uint64(len(c.Log.Entries)))
			if ok(t, err); end.GetReceipt().GetId() != run {
				t.Fatalf("%s has the end %v", run, end)
			}
		}
	}
}

func TestDamagedBodiesAreNotServedAndAreRepaired(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 4)
	c.Grow(20)
	c.AwaitShards(0, storetest.Shards)
	c.Stop(0)
	paths, _ := filepath.Glob(filepath.Join(c.Dir(0), "store/bodies/*"))
	data, err := os.ReadFile(paths[0])
	ok(t, errors.Join(err, os.WriteFile(paths[0], bytes.ReplaceAll(data, []byte{'a'}, []byte{'b'}), 0o600)))
	c.Start(0)
	c.AwaitShards(0, storetest.Shards)
	report, err := verify.Run(c.Context, c.Client, c.Peers, c.Config(), c.Log.Head())
	if ok(t, err); !strings.Contains(report.Problem, "on store0") || !strings.Contains(report.Problem, "damaged") {
		t.Fatalf("verify: %v", report)
	}
	for version := uint64(0); !report.Ok; version = (version + 1) % c.Log.Head() {
		checkVersion(t, c, version)
		report, err = verify.Run(c.Context, c.Client, c.Peers, c.Config(), c.Log.Head())
		ok(t, err)
	}
}

func TestShardMovesAwayAndBack(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 5)
	c.Grow(20)
	c.Configure(func(config *pb.Config) { config.Shards[1].Replicas = []string{"store1", "store2"} })
	c.AwaitShards(0, storetest.Shards-1)
	c.Grow(300)
	checkReplicas(t, c, 11)
	c.Trim()
	c.Configure(func(config *pb.Config) { config.Shards[1].Joining = []string{"store0"} })
	c.Grow(20)
	c.AwaitShards(0, storetest.Shards)
	c.Configure(func(config *pb.Config) { config.Shards[1] = config.Shards[0] })
	checkReplicas(t, c, 12)
	c.Stop(1)
	c.Stop(2)
	checkVersion(t, c, c.Log.Head())
}

func TestHorizon(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 6)
	c.Grow(40)
	c.Log.Horizon = c.Log.Head()
	c.Grow(40)
	for i := range 3 {
		c.AwaitShards(i, storetest.Shards)
	}
	if _, err := c.Client.At("tenant", c.Log.Horizon-1).List(c.Context, "", false); !errors.Is(err, storeclient.ErrCollected) {
		t.Fatalf("a read under the horizon ended with %v", err)
	}
	checkVersion(t, c, c.Log.Horizon)
	checkReplicas(t, c, 12)
}

// A store that is ready beats slowly, so it would learn of its first shards late, and refuse their bodies until then.
func TestAStoreIsNotReadyBeforeTheShardsArePlaced(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	c.Stop(0)
	placed := c.Config().Shards
	c.Configure(func(config *pb.Config) {
		for number := range config.Shards {
			config.Shards[number] = &pb.Shard{}
		}
	})
	ok(t, os.RemoveAll(c.Dir(0)))
	c.Start(0)
	for range 10 {
		if beat := c.NextHeartbeat(0); beat.Ready {
			t.Fatalf("it is ready with %d shards", len(beat.Shards))
		}
	}
	c.Configure(func(config *pb.Config) { config.Shards = placed })
	c.Grow(1)
	c.AwaitShards(0, storetest.Shards)
}
