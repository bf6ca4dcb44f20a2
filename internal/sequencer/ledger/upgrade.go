package ledger

import (
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// checkRelease refuses to register a node that is too old.
func (s *State) checkRelease(node *pb.Node) error {
	return upgrade.CheckNode(s.config.Trust, node.Name, node.Release)
}

// completeUpgrade shuts out the last release once no node has it. Those before it are shut out at once, since nodes
// of the last release would serve them until they hear so.
func (nm *nodeManager) completeUpgrade() {
	config, oldest := nm.state.config, uint32(upgrade.This)
	if upgrade.Complete(config) {
		return
	}
	if slices.ContainsFunc(config.Nodes, func(node *pb.Node) bool { return node.Release < upgrade.This }) {
		oldest = upgrade.Last
	}
	if config.Trust.GetOldestRelease() < oldest {
		nm.reconfigure(&pb.Reconfigured{OldestRelease: oldest})
	}
}
