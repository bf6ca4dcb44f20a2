package storeclient

import (
	"context"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// cutOffLooks is how many looks, a second apart, must agree. The leader takes less time to report a store that is really down.
const cutOffLooks = 8

// WatchReach reports each second, until ctx ends, whether this node is cut off from a shard that the leader still hears from.
func (c *Client) WatchReach(ctx context.Context, report func(cutOff bool)) {
	for look, agreeing := c.phase, 0; c.runtime.Sleep(ctx, time.Second); look++ {
		r := c.currentRoutes()
		if len(r.groups) == 0 {
			continue
		}
		for _, s := range r.groups[look%len(r.groups)].stores { // only a call shows silence, and an idle node makes none
			send(storeapi.State, s.wire, &pb.StateRequest{}, func(*pb.ShardState, error) {})
		}
		if agreeing++; !slices.ContainsFunc(r.groups, r.outOfReach) {
			agreeing = 0
		}
		report(agreeing >= cutOffLooks)
	}
}

// outOfReach reports whether too few of a group's replicas answer to stage a body, though enough of them are up.
func (r *routes) outOfReach(g *group) bool {
	answering, up := 0, 0
	for _, s := range g.stores[:g.replicas] {
		if !s.wire.Silent() {
			answering++
		}
	}
	if answering >= g.quorum {
		return false
	}
	for _, s := range g.stores[:g.replicas] {
		if slices.ContainsFunc(r.config.Nodes, func(node *pb.Node) bool { return node.Name == s.name && !node.Lost }) {
			up++
		}
	}
	return answering < g.quorum && up >= g.quorum || answering == 0 && up > 0
}
