package storeclient

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// overlapping has five shards on six stores. Store 0 has four of them.
var overlapping = [][]string{{"0", "1", "2"}, {"3", "0", "4"}, {"5", "1", "0"}, {"0", "2", "4"}, {"3", "5", "2"}}

// echoing answers a few names at a time with their own text, and fails for one that it does not hold.
func echoing(number, page int, calls *atomic.Int32) func(*rpc.Server) {
	return func(server *rpc.Server) {
		storeapi.Lookup.HandleAsync(server, func(request *pb.LookupRequest, reply func(*pb.LookupReply, error)) {
			calls.Add(1)
			found := &pb.LookupReply{}
			for _, name := range request.Names[:min(page, len(request.Names))] {
				if !slices.Contains(overlapping[keys.ShardOfName(name, len(overlapping))], fmt.Sprint(number)) {
					reply(nil, fmt.Errorf("%w: store %d was asked for %s", storeapi.ErrInvalid, number, name))
					return
				}
				found.Entries = append(found.Entries, must((&pb.Entry{Kind: pb.Entry_VALUE, Content: []byte(name)}).MarshalVT()))
			}
			reply(found, nil)
		})
	}
}

func lookUpEverywhere(t *testing.T, stores ...func(*rpc.Server)) {
	t.Helper()
	client := clientOf(t, stores...)
	client.config().Shards = nil
	for _, replicas := range overlapping {
		client.config().Shards = append(client.config().Shards, &pb.Shard{Replicas: replicas})
	}
	client.latency.Store(int64(maxHedge))
	var names []string
	for i := range 100 {
		names = append(names, fmt.Sprint("key", i))
	}
	for i, entry := range must(client.At("", 1).lookup(t.Context(), pb.Space_CONTEXT, names, true)) {
		if string(entry.Content) != names[i] {
			t.Fatalf("%s has the entry of %s", names[i], entry.Content)
		}
	}
}

func TestALookupAsksAsFewStoresAsHoldItsNames(t *testing.T) {
	var calls atomic.Int32
	var stores []func(*rpc.Server)
	for number := range 6 {
		stores = append(stores, echoing(number, 100, &calls))
	}
	if lookUpEverywhere(t, stores...); calls.Load() != 2 {
		t.Errorf("it made %d calls", calls.Load())
	}
}

func TestTheNamesOfAFailingStoreGoToTheirOwnReplicas(t *testing.T) {
	var calls atomic.Int32
	unserved := func(*rpc.Server) {}
	lookUpEverywhere(t, hanging, echoing(1, 7, &calls), unserved, echoing(3, 7, &calls), echoing(4, 100, &calls), unserved)
}
