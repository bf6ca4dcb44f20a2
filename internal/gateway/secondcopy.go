package gateway

import (
	"math/rand/v2"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// failTogether reports whether the loss of one zone or machine would take both nodes.
func failTogether(a, b *pb.Node) bool {
	if a.Zone != "" && b.Zone != "" {
		return a.Zone == b.Zone
	}
	return pb.Machine(a.Address) == pb.Machine(b.Address)
}

// safeKeepers returns the gateways that would outlive a worker, in random order, unless the named one would itself.
func safeKeepers(nodes []*pb.Node, gateway, worker *pb.Node) []*pb.Node {
	if !failTogether(gateway, worker) {
		return nil
	}
	var keepers []*pb.Node
	for _, node := range nodes {
		if node.Role == identity.Gateway && !node.Lost && !failTogether(node, worker) {
			keepers = slices.Insert(keepers, rand.IntN(len(keepers)+1), node)
		}
	}
	return keepers
}

// keepElsewhere gives another gateway a copy of a request whose caller has gone, if this one could be lost together
// with the run's worker. Nobody could otherwise start the run again.
func (g *gateway) keepElsewhere(worker *pb.Node, request *pb.Execute) {
	self := &pb.Node{Address: g.node.Settings.Address, Zone: g.node.Settings.Zone}
	for _, keeper := range safeKeepers(g.link.Config().GetNodes(), self, worker) {
		if g.give(keeper, request) == nil {
			return
		}
	}
}
