package store_test

import (
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func follower(c *storetest.Cluster) *storeclient.Client {
	client := storeclient.New(c.Peers, c.Config, 64<<20)
	client.FollowChanges()
	return client
}

// checkCached compares all that a cache says of one version with what the stores do.
func checkCached(t *testing.T, c *storetest.Cluster, cached storeclient.Snapshot, paths []string) {
	t.Helper()
	stores := c.Client.At("tenant", cached.Version)
	want, err := stores.Lookup(c.Context, paths, true)
	ok(t, err)
	for i, path := range paths {
		got := cached.Cached(path, false)
		if got.GetKind() == pb.Entry_DIRECTORY && got.Version == 0 {
			want[i] = &pb.Entry{Kind: want[i].Kind}
		}
		if got != nil && !got.EqualVT(want[i]) {
			t.Fatalf("version %d: %q is cached as %v, and is %v", cached.Version, path, got, want[i])
		}
	}
	for _, dir := range []string{"", "a", "b", "b/c", "in", "in/deep"} {
		got, found := cached.CachedList(dir)
		listing, err := stores.List(c.Context, dir, false)
		ok(t, err)
		if found && !slices.EqualFunc(got, listing, (*pb.Entry).EqualVT) {
			t.Fatalf("version %d: the cache lists %v in %q, and the stores %v", cached.Version, got, dir, listing)
		}
	}
}

func TestACacheStaysTrueThroughCommitsImportsAndRestarts(t *testing.T) {
	t.Parallel()
	c, random := storetest.NewCluster(t, 1), rand.New(rand.NewPCG(1, 2))
	client := follower(c)
	paths := slices.Concat(storetest.Paths, storetest.ImportPaths, []string{"b", "in", "in/deep", "nowhere"})
	for round := range 90 {
		c.Grow(1)
		if round%30 == 15 {
			for store := range 3 {
				c.AwaitShards(store, storetest.Shards)
				c.Stop(store)
				c.Start(store)
			}
		}
		head := c.Log.Head()
		versions := []uint64{head, head - min(head, random.Uint64N(6))}
		for _, version := range versions {
			for range 4 {
				at, path := client.At("tenant", version), paths[random.IntN(len(paths))]
				_, err := at.Lookup(c.Context, []string{path}, random.IntN(4) > 0)
				ok(t, err)
				_, err = at.List(c.Context, path, false)
				ok(t, err)
			}
		}
		for _, version := range versions {
			checkCached(t, c, client.At("tenant", version), paths)
		}
	}
}

func TestOtherReadsKeepUnchangedPathsCached(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	client := follower(c)
	c.Publish(c.Log.AddFile("kept", []byte("kept")))
	c.Publish(c.Log.AddFile("changed", []byte("old")))
	// A store that is behind reports these changes again later, and the cache then rightly drops their paths.
	for store := range 3 {
		c.AwaitShards(store, storetest.Shards)
	}
	// So does the first reply that lists changes. A hedged read's reply may not, so read until one has.
	for before := client.At("tenant", 2); before.Cached("kept", true) == nil; {
		_, err := before.Lookup(c.Context, []string{"kept", "changed", "missing"}, true)
		ok(t, err)
	}
	c.Publish(c.Log.AddFile("changed", []byte("new")))
	head := client.At("tenant", 3)
	for head.Cached("kept", false) == nil {
		_, err := head.Lookup(c.Context, []string{"other"}, true)
		ok(t, err)
	}
	if head.Cached("missing", false) == nil || head.Cached("changed", false) != nil {
		t.Error("the cache has dropped a missing path, or kept a changed one")
	}
	if old := client.At("tenant", 2); old.Cached("changed", false) == nil || old.Cached("changed", true) != nil {
		t.Error("a changed file should be cached at its old version, but not as current")
	}
}

func TestAWorkersListingsAreThoseOfTheRows(t *testing.T) {
	t.Parallel()
	c, random := storetest.NewCluster(t, 2), rand.New(rand.NewPCG(2, 2))
	client := follower(c)
	all := func(entries iter.Seq2[*pb.Entry, error]) (listing []*pb.Entry) {
		for entry, err := range entries {
			ok(t, err)
			listing = append(listing, entry)
		}
		return listing
	}
	for range 80 {
		c.Grow(1)
		for _, dir := range []string{"", "a", "b", "b/c", "in", "in/deep"} {
			version := c.Log.Head() - random.Uint64N(min(c.Log.Head()+1, 6))
			worker, plain := client.At("tenant", version), c.Client.At("tenant", version)
			got, err := worker.List(c.Context, dir, false)
			ok(t, err)
			// No name sorts before the one that this starts after, and such a listing is never cached.
			if want := all(plain.Entries(c.Context, dir, "\x00")); !slices.EqualFunc(got, want, (*pb.Entry).EqualVT) {
				t.Fatalf("version %d: a worker lists %v in %q, and the rows %v", version, got, dir, want)
			}
			got, want := all(worker.EntriesEver(c.Context, dir)), all(plain.EntriesEver(c.Context, dir))
			if !slices.EqualFunc(got, want, (*pb.Entry).EqualVT) {
				t.Fatalf("version %d: a worker lists %v as ever in %q, and the stores %v", version, got, dir, want)
			}
		}
	}
}

func TestRunsShareAnUnchangedListing(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	client := follower(c)
	c.Publish(c.Log.AddFile("quiet/file", []byte("kept")))
	for store := range 3 { // each store's change log starts here at the latest
		c.AwaitShards(store, storetest.Shards)
	}
	first, err := client.At("tenant", 1).List(c.Context, "quiet", false)
	ok(t, err)
	for range 5 {
		c.Publish(c.Log.AddFile("busy/file", []byte("new")))
		later, err := client.At("tenant", c.Log.Head()).List(c.Context, "quiet", false)
		if ok(t, err); &later[0] != &first[0] {
			t.Fatalf("version %d has a listing of its own", c.Log.Head())
		}
	}
}
