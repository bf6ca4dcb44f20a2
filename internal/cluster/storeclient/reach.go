package storeclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// cutOffLooks is how many looks, a second apart, must agree. The leader takes less time to report a store that is really down.
	cutOffLooks = 8
	// Each store is probed once in so many looks, so that an idle node is in doubt before a busy one says that it is cut off.
	looksPerProbe = cutOffLooks / 2
)

// Reach is what a node knows of its way to the shards that the leader still hears from.
type Reach int32

const (
	// InDoubt is a node that has yet to hear from enough stores, or has only just lost them.
	InDoubt Reach = iota
	// Reaching is a node that enough stores of every shard answer.
	Reaching
	// CutOff is a node that some shard has not answered for a while.
	CutOff
)

// Report adds the reach to a heartbeat.
func (r Reach) Report(beat *pb.Heartbeat) {
	if beat.InDoubt = r == InDoubt; r == CutOff {
		beat.Problem = "it cannot reach a majority of some shard's stores, though they are up"
	}
}

// WatchReach reports the node's Reach each second, until ctx ends.
func (c *Client) WatchReach(ctx context.Context, report func(Reach)) {
	for look, agreeing := c.phase, 0; c.runtime.Sleep(ctx, time.Second); look++ {
		r := c.currentRoutes()
		if len(r.groups) == 0 {
			continue
		}
		for _, s := range c.allStores(r.config) { // only a call shows silence, and an idle node makes none
			if !proven(s) || (look+s.number)%looksPerProbe == 0 {
				send(storeapi.State, s.wire, &pb.StateRequest{}, func(_ *pb.ShardState, err error) {
					if _, refused := errors.AsType[rpc.RemoteError](err); err == nil || refused {
						s.answered.Store(true)
					}
				})
			}
		}
		if agreeing++; !r.missesShard(unrefuted) {
			agreeing = 0
		}
		switch {
		case agreeing >= cutOffLooks:
			report(CutOff)
		case r.missesShard(proven):
			report(InDoubt)
		default:
			report(Reaching)
		}
	}
}

func unrefuted(s *store) bool { return !s.wire.Silent() }
func proven(s *store) bool    { return s.answered.Load() && unrefuted(s) }

// allStores returns those of a configuration, with shards or without.
func (c *Client) allStores(config *pb.Config) []*store {
	var names []string
	addresses := map[string]string{}
	for _, node := range config.GetNodes() {
		if node.Role == identity.Store {
			names, addresses[node.Name] = append(names, node.Name), node.Address
		}
	}
	return c.storesAt(names, addresses)
}

// ReportUnreached names in a heartbeat the stores that WatchReach has not heard from, or that have fallen silent.
func (c *Client) ReportUnreached(beat *pb.Heartbeat) {
	r := c.routes.Load()
	if r == nil {
		return
	}
	config := r.config
	beat.UnreachedEpoch = config.GetEpoch()
	for _, node := range config.GetNodes() {
		if node.Role != identity.Store || node.Lost {
			continue
		} else if s, met := c.stores.Load(node.Address); !met || !proven(s.(*store)) {
			beat.UnreachedStores = append(beat.UnreachedStores, node.Name)
		}
	}
}

func (r *routes) missesShard(answers func(*store) bool) bool {
	return slices.ContainsFunc(r.groups, func(g *group) bool { return r.outOfReach(g, answers) })
}

// outOfReach reports whether too few of a group's replicas answer to stage a body, though enough of them are up.
func (r *routes) outOfReach(g *group, answers func(*store) bool) bool {
	answering, up := 0, 0
	for _, s := range g.stores[:g.replicas] {
		if answers(s) {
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
