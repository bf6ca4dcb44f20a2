package ledger

import (
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// checkRelease refuses to register a node that is too old.
func (s *State) checkRelease(node *pb.Node) error {
	if oldest := max(s.config.Trust.GetOldestRelease(), upgrade.Last); upgrade.ReleaseOf(node) < oldest {
		return fmt.Errorf("%s has an older version than the cluster allows: upgrade it", node.Name)
	}
	return nil
}

// completeUpgrade shuts out the last release once no node has it.
func (nm *nodeManager) completeUpgrade() {
	config, older := nm.state.config, func(node *pb.Node) bool { return node.Release < upgrade.This }
	if !upgrade.Complete(config) && !slices.ContainsFunc(config.Nodes, older) {
		nm.reconfigure(&pb.Reconfigured{OldestRelease: upgrade.This})
	}
}
