package ledger

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/sequencer/health"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// cutOffAfter is how long a silence lasts before it is blamed on a link. A node that is really down has lost its lease by then.
const cutOffAfter = runLease + time.Second

// watchReach adds an observation of each gateway and worker that is cut off from those it works with, as the gateways tell.
// A gateway that has a problem is no witness against others, so of two that cannot reach each other only one is blamed.
func (nm *nodeManager) watchReach(stalled map[string]health.Observation) {
	var witnesses, workers []*pb.Node
	for _, node := range nm.state.config.Nodes {
		switch {
		case !nm.serves(node) || nm.members[node.Name].heartbeat.Problem != "":
		case node.Role == roleGateway:
			witnesses = append(witnesses, node)
		case node.Role == roleWorker:
			workers = append(workers, node)
		}
	}
	blameGateways := func(problem string, has func(gateway *pb.Node, others []*pb.Node) bool) {
		for _, gateway := range witnesses {
			others := slices.DeleteFunc(slices.Clone(witnesses), func(other *pb.Node) bool { return other == gateway })
			if has(gateway, others) {
				stalled[gateway.Name], witnesses = health.Observation{Problem: problem}, others
			}
		}
	}
	blameGateways("it reaches no worker, though other gateways do", func(gateway *pb.Node, others []*pb.Node) bool {
		return nm.cutOff([]*pb.Node{gateway}, workers...) && len(others) > 0 && nm.silence(others, workers) == 0
	})
	blameGateways("no other gateway reaches it", func(gateway *pb.Node, others []*pb.Node) bool { return nm.cutOff(others, gateway) })
	for _, worker := range workers {
		if nm.cutOff(witnesses, worker) {
			stalled[worker.Name] = health.Observation{Problem: "no gateway reaches it"}
		}
	}
}

func (nm *nodeManager) cutOff(gateways []*pb.Node, from ...*pb.Node) bool {
	return nm.silence(gateways, from) >= cutOffAfter
}

// silence returns the longest that one of the gateways has not heard from one of the nodes, or 0 if any hears from any.
func (nm *nodeManager) silence(gateways, nodes []*pb.Node) time.Duration {
	var longest uint32
	for _, gateway := range gateways {
		for _, node := range nodes {
			seconds := nm.members[gateway.Name].heartbeat.Silences[node.Incarnation]
			if seconds == 0 {
				return 0
			}
			longest = max(longest, seconds)
		}
	}
	return time.Duration(longest) * time.Second
}
