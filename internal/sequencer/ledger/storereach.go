package ledger

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/sequencer/health"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Stores that nobody reaches
//
// A store pulls the log and its copies, so it makes progress even if no call gets in. The workers and gateways are the
// witnesses of that. No move ends until most of them have reached the shard's new stores, and one that most cannot is stalled.
// Nor does a move end while most of either role have not, since neither can do the other's work.

// unreachedAfter outlasts a store's lease, so that one which is down is not called stalled.
const unreachedAfter = otherLease + 2*time.Second

type storeReach struct {
	since   uint64 // a configuration that has the store up
	doubted bool   // by half the witnesses or more, or by most of one role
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
	witnesses, all := map[string][]*pb.Heartbeat{}, 0 // by role
	for _, node := range config.Nodes {
		// One that reaches no store at all is itself cut off.
		if beat := nm.members[node.Name].heartbeat; !node.Lost && beat.GetUnreachedEpoch() > 0 && len(beat.UnreachedStores) < len(stores) {
			witnesses[node.Role], all = append(witnesses[node.Role], beat), all+1
		}
	}
	for name, reach := range stores {
		unreached, doubts, byRole := 0, 0, false
		for _, beats := range witnesses {
			own := 0
			for _, beat := range beats {
				if slices.Contains(beat.UnreachedStores, name) {
					unreached, own = unreached+1, own+1
				} else if beat.UnreachedEpoch < reach.since {
					own++
				}
			}
			doubts, byRole = doubts+own, byRole || 2*own > len(beats)
		}
		reach.doubted = byRole || all > 0 && 2*doubts >= all
		if reach.refuted += elapsed; 2*unreached <= all {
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
