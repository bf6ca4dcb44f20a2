package storeclient

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A fleet is nine stores in three zones, which answer at once.
type fleet struct {
	config  *pb.Config
	history rewrites
	// hangs is set while calls that only ask for changes get no answer.
	hangs bool
	// during is called while a lookup waits.
	during            func()
	lookups, catchUps int
}

func newFleet() (*fleet, *Client) {
	f, random := &fleet{config: &pb.Config{}, history: rewrites{"", ""}}, rand.New(rand.NewPCG(1, 2))
	for store := range 9 {
		f.config.Nodes = append(f.config.Nodes, &pb.Node{Name: fmt.Sprint(store), Address: fmt.Sprint(store)})
	}
	for range 240 {
		replicas := []string{fmt.Sprint(random.IntN(3)), fmt.Sprint(3 + random.IntN(3)), fmt.Sprint(6 + random.IntN(3))}
		f.config.Shards = append(f.config.Shards, &pb.Shard{Replicas: replicas})
	}
	dial := func(name string) SimulatedStore { return fleetStore{f, name} }
	client := NewSimulated(tasks.Runtime{}, dial, func() *pb.Config { return f.config }, 1<<24)
	client.FollowChanges()
	return f, client
}

type fleetStore struct {
	*fleet
	name string
}

func (fleetStore) Silent() bool { return false }

func (s fleetStore) Go(call any, done func(any, error)) {
	request, reply := call.(*pb.LookupRequest), &pb.LookupReply{}
	if len(request.Names) > 0 {
		if s.lookups++; s.during != nil {
			s.during()
		}
	} else if s.catchUps++; s.hangs {
		return
	}
	for _, path := range request.Names {
		entry := &pb.Entry{Kind: pb.Entry_FILE, Version: s.history.versionOf(path, request.Version), Edits: 1}
		reply.Entries = append(reply.Entries, must(entry.MarshalVT()))
	}
	if request.ChangesAfter != nil {
		reply.Changes = &pb.PathChanges{Through: make([]uint64, len(s.config.Shards))}
	}
	for shard, after := range request.ChangesAfter {
		if !slices.Contains(s.config.Shards[shard].Replicas, s.name) {
			continue
		}
		reply.Changes.Through[shard] = uint64(len(s.history) - 1)
		for _, path := range s.history[after+1:] {
			if keys.ShardOfPath(path, len(s.config.Shards)) == shard {
				reply.Changes.Tags = append(reply.Changes.Tags, storeapi.PathTag(path))
			}
		}
	}
	done(reply, nil)
}

// branch forks just after a commit to one path, and reads eight files.
func (f *fleet) branch(t *testing.T, client *Client, changed string, firstFile int) {
	t.Helper()
	f.history = append(f.history, changed)
	at := client.At("tenant", uint64(len(f.history)-1))
	client.CatchUp(at.Tenant, at.Version)
	for file := range 8 {
		path := fmt.Sprint(firstFile+file, "/file")
		got := at.Cached(path, false)
		if got == nil {
			got = must(at.Lookup(t.Context(), []string{path}, true))[0]
		}
		if want := f.history.versionOf(path, at.Version); got.Version != want {
			t.Fatalf("at version %d, %s is read as of %d, and is of %d", at.Version, path, got.Version, want)
		}
	}
}

func warmFleet(t *testing.T) (*fleet, *Client) {
	t.Helper()
	f, client := newFleet()
	for range 4 * reuseMemory {
		f.branch(t, client, "other", 0)
	}
	f.lookups, f.catchUps = 0, 0
	return f, client
}

func TestANewBranchWaitsOnlyForTheCachedFileThatChanged(t *testing.T) {
	const branches = 200
	f, client := warmFleet(t)
	for branch := range branches {
		f.branch(t, client, fmt.Sprint(branch%8, "/file"), 0)
	}
	// With no catching up it waits over three times.
	if f.lookups > branches*5/4 || f.catchUps > branches*4 {
		t.Errorf("%d branches waited for %d lookups, and made %d other calls", branches, f.lookups, f.catchUps)
	}
	before := f.catchUps
	for range 20 {
		client.CatchUp("tenant", 2)
	}
	if f.catchUps != before {
		t.Error("it asked about a version that it had heard of")
	}
}

func TestACacheThatIsOfNoUseStopsCatchingUp(t *testing.T) {
	f, client := warmFleet(t)
	for branch := range 4 * reuseMemory {
		f.catchUps = 0
		f.branch(t, client, "other", 8*(branch+1))
	}
	if f.catchUps != 0 {
		t.Errorf("a branch that reads only new files made %d calls to catch up", f.catchUps)
	}
}

func TestNothingCatchesUpWhileSeveralLookupsWait(t *testing.T) {
	f, client := warmFleet(t)
	f.during = func() {
		if f.lookups < crowdedLookups {
			must(client.At("tenant", 1).Lookup(t.Context(), []string{"new"}, true))
			return
		}
		f.history = append(f.history, "other")
		client.CatchUp("tenant", uint64(len(f.history)-1))
	}
	if f.during(); f.lookups != crowdedLookups || f.catchUps != 0 {
		t.Errorf("beside %d lookups it made %d calls", f.lookups, f.catchUps)
	}
}

func TestASlowStoreOwesOneCatchUpAtMost(t *testing.T) {
	f, client := warmFleet(t)
	f.hangs = true
	for range 100 {
		f.branch(t, client, "other", 0)
	}
	if f.catchUps == 0 || f.catchUps > len(f.config.Nodes) {
		t.Errorf("%d calls are unanswered", f.catchUps)
	}
}
