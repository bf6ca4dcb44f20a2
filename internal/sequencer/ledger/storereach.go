package ledger

import (
	"time"

	"github.com/branchyard/branchyard/internal/sequencer/health"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Stores that nobody reaches
//
// A store pulls the log and its copies, so it makes progress even if no call gets in. The workers and gateways are the
// witnesses of that. No move ends until most of them have reached the shard's new stores, and one that most cannot is stalled.

// unreachedAfter outlasts a store's lease, so that one which is down is not called stalled.
const unreachedAfter = otherLease + 2*time.Second

type storeReach struct {
	since   uint64 // a configuration that has the store up
	doubted bool   // by half the witnesses or more
	refuted time.Duration
}

// watchStoreReach adds an observation of each store that most witnesses have long been unable to reach.
func (nm *nodeManager) watchStoreReach(elapsed time.Duration, stalled map[string]health.Observation) {
	config, stores := nm.state.config, map[string]storeReach{}
	for _, node := range config.Nodes {
		if reach, known := nm.health.reach[node.Name]; node.Role == roleStore && !node.Lost {
			if !known {
				reach.since = config.Epoch
			}
			stores[node.Name] = reach
		}
	}
	var witnesses []*pb.Heartbeat
	unreached := map[string]int{}
	for _, node := range config.Nodes {
		// One that reaches no store at all is itself cut off.
		if beat := nm.members[node.Name].heartbeat; !node.Lost && beat.GetUnreachedEpoch() > 0 && len(beat.UnreachedStores) < len(stores) {
			witnesses = append(witnesses, beat)
			for _, name := range beat.UnreachedStores {
				unreached[name]++
			}
		}
	}
	for name, reach := range stores {
		unaware := 0
		for _, beat := range witnesses {
			if beat.UnreachedEpoch < reach.since {
				unaware++
			}
		}
		reach.doubted = len(witnesses) > 0 && 2*(unreached[name]+unaware) >= len(witnesses)
		if reach.refuted += elapsed; 2*unreached[name] <= len(witnesses) {
			reach.refuted = 0
		} else if reach.refuted >= unreachedAfter {
			stalled[name] = health.Observation{Problem: "most workers and gateways cannot reach it", Lasted: reach.refuted}
		}
		stores[name] = reach
	}
	nm.health.reach = stores
}

// takesOver reports whether a shard's move may count on a store.
func (nm *nodeManager) takesOver(shard int, store string) bool {
	return nm.caughtUp(shard, store) && !nm.health.reach[store].doubted
}
