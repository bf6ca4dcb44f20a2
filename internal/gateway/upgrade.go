package gateway

import (
	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// olderNodes names those of release 0.3.
func olderNodes(config *pb.Config) (names []string) {
	for _, n := range config.GetNodes() {
		if !n.KnowsTrust {
			names = append(names, n.Name)
		}
	}
	return names
}

// checkUpgraded fails while any node is of release 0.3. Once it has passed, the leader lets no such node register.
func (r *roster) checkUpgraded() error {
	if len(r.older) > 0 {
		return failure(connect.CodeFailedPrecondition, "%s has an older version: upgrade or remove it first", r.older[0])
	}
	return nil
}

// checkUnderstood refuses such a run until the upgrade is complete.
func (r *roster) checkUnderstood(spec *api.RunSpec) error {
	if !upgrade.NeededBy(spec) {
		return nil
	}
	return r.checkUpgraded()
}

// tooOldFor names the nodes that a run must not go to. An import's check needs this, since it is never refused.
func (r *roster) tooOldFor(spec *api.RunSpec) []string {
	if !upgrade.NeededBy(spec) {
		return nil
	}
	return r.older
}
