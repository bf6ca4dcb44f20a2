package gateway

import (
	"context"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Reach
//
// A gateway tells the leader whom it cannot reach, and the leader, which hears from them all, says whose fault that is.
// A gateway at fault is excluded while another is sound. It then schedules no queue, and turns away at once
// the calls that it could only keep waiting, so that their clients try the next.

// watchPeers counts for how long each worker and gateway has not answered, until ctx ends.
func (g *gateway) watchPeers(ctx context.Context) {
	var silences map[uint64]uint32
	for sleep.For(ctx, time.Second) {
		next := map[uint64]uint32{}
		if g.contact.soon().Err() != nil {
			silences = nil // it is cut off itself, and on its return must not blame others for that
		}
		for _, n := range g.link.Config().Nodes {
			if n.Lost || n.Name == g.node.Name || n.Role != identity.Worker && n.Role != identity.Gateway {
				continue
			}
			client := g.node.Peers.To(n.Address)
			if client.Silent() {
				next[n.Incarnation] = silences[n.Incarnation] + 1
			}
			client.Watch()
		}
		silences = next
		g.silences.Store(&next)
	}
}

func (g *gateway) reportReach(beat *pb.Heartbeat) {
	storeclient.Reach(g.storesReach.Load()).Report(beat)
	if g.ready.Load() {
		g.stores.ReportUnreached(beat)
	}
	if silences := g.silences.Load(); silences != nil {
		beat.Silences = *silences
	}
}

// checkNotReplaced fails if the leader has given this gateway's work to the others.
func (g *gateway) checkNotReplaced() error {
	if self := g.self.Load(); self.GetExcluded() {
		return unavailable("%s is stalled: %s", self.Name, self.Stall)
	}
	return nil
}

// checkServes fails if the gateway is cut off from stores that another reaches.
func (g *gateway) checkServes() error {
	if storeclient.Reach(g.storesReach.Load()) == storeclient.CutOff {
		return g.checkNotReplaced()
	}
	return nil
}
