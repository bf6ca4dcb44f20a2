package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Orphans that nobody asks for
//
// Only a request can start an orphan again, and after an outage the requests are with clients. Silence shows that a
// client has gone only once its request could have come through. So the time to give up does not run while the cluster
// takes no requests, or while those of other orphans are still arriving.

const (
	// restartTimeout is how long an orphan waits with no gateway that has its request, or with no worker up.
	restartTimeout = 15 * time.Second
	// longestWaitForRoom is how long it waits while a gateway offers it to workers that turn it away, or its request may be held up.
	longestWaitForRoom = 10 * time.Minute
)

// offers remembers when each orphan was last being offered to workers.
type offers struct {
	bySerial map[uint64]time.Duration
	// Requests that were held up may come until then.
	expectedUntil time.Duration
}

// noteOffer records that a gateway has asked for an orphan, as it does for as long as it tries workers.
func (rm *runManager) noteOffer(r *run) {
	if rm.state.leases.workers == 0 {
		return
	}
	if _, again := rm.offers.bySerial[r.Serial]; !again {
		rm.offers.expectedUntil = rm.clock + restartTimeout
	}
	rm.offers.bySerial[r.Serial] = rm.clock
}

// ageOffers is called once for each sweep.
func (rm *runManager) ageOffers() {
	maps.DeleteFunc(rm.offers.bySerial, func(_ uint64, at time.Duration) bool { return rm.clock-at >= restartTimeout })
	if rm.state.leases.workers > 0 && !rm.nodes.takesRequests() {
		rm.offers.expectedUntil = rm.clock + restartTimeout
	}
}

// takesRequests reports whether a gateway serves, and a replica of each shard, since a run's id is looked up in its shard first.
func (nm *nodeManager) takesRequests() bool {
	config := nm.state.config
	isGateway := func(node *pb.Node) bool { return node.Role == roleGateway }
	if slices.ContainsFunc(config.Nodes, isGateway) &&
		!slices.ContainsFunc(config.Nodes, func(node *pb.Node) bool { return isGateway(node) && nm.serves(node) }) {
		return false
	}
	return !slices.ContainsFunc(config.Shards, func(shard *pb.Shard) bool {
		return len(shard.Replicas) > 0 && !slices.ContainsFunc(shard.Replicas, func(name string) bool {
			store := nm.state.nodes[name]
			return store != nil && nm.serves(store)
		})
	})
}

// expireOrphan reports whether it killed a run for which no worker came.
func (rm *runManager) expireOrphan(r *run) bool {
	if !r.orphaned {
		return false
	}
	limit := restartTimeout
	// An import's client comes back by a way of its own.
	if _, offered := rm.offers.bySerial[r.Serial]; offered || r.Try == 0 && rm.clock < rm.offers.expectedUntil {
		limit = longestWaitForRoom
	}
	age := rm.state.ageOf(r)
	if age < limit {
		return false
	}
	rm.killLost(r, fmt.Sprintf("was lost, and no worker started the run again within %v", age.Truncate(time.Second)))
	return true
}
