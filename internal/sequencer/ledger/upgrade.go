package ledger

import (
	"fmt"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Upgrades
//
// A node of release 0.3 ignores the parts of a request that it does not know, and would land a snapshot's effects
// without the marker that keeps them from landing again. So such requests wait until every node, even one that is down,
// has this version. From then on no older node may register, so a caller that has seen that once can rely on it.

// olderNode returns a node of release 0.3, or nil.
func (s *State) olderNode() *pb.Node {
	for _, node := range s.config.Nodes {
		if !node.KnowsTrust {
			return node
		}
	}
	return nil
}

// undoesUpgrade reports whether registering a node would bring release 0.3 back into the cluster.
func (s *State) undoesUpgrade(node *pb.Node) bool {
	return !node.KnowsTrust && len(s.config.Nodes) > 0 && s.olderNode() == nil
}

// checkSnapshotAllowed rejects the run that would store a snapshot, until the upgrade is complete.
func (s *State) checkSnapshotAllowed(accept *pb.Accept) error {
	if !accept.NeedsBytes { // only such a run sets it
		return nil
	}
	if older := s.olderNode(); older != nil {
		return fmt.Errorf("%s has an older version: upgrade or remove it first", older.Name)
	}
	return nil
}
