package ledger

import (
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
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

// oldDeletions keeps nodes of release 0.5 from landing what they have not checked. They run a rule's check only for a file that is written.
type oldDeletions struct {
	version uint64
	rules   *policy.Policy
}

// refuse returns nil unless such a node deletes a file whose rule has a check, and writes none that has the same.
func (d *oldDeletions) refuse(s *State, r *run, mutations []*pb.Mutation) *pb.Response {
	if upgrade.Complete(s.config) || s.nodes[r.Node].GetRelease() >= upgrade.This {
		return nil
	}
	if d.version != s.config.PolicyVersion {
		d.version = s.config.PolicyVersion
		d.rules, _ = policy.Parse(s.config.Policy) // no node checks by a policy that it cannot read
	}
	if !d.rules.HasChecks() {
		return nil
	}
	ran := map[string]bool{}
	for _, m := range mutations {
		if m.Op == pb.Mutation_PUT_FILE || m.Op == pb.Mutation_EDIT_FILE {
			ran[d.rules.Lookup(m.Key).Check] = true
		}
	}
	for _, m := range mutations {
		if m.Op != pb.Mutation_DELETE_FILE {
			continue
		} else if check := d.rules.Lookup(m.Key).Check; check != "" && !ran[check] {
			why := fmt.Sprintf("It deletes %q, whose rule has a check that %s, of release 0.5, does not run. Upgrade that node.", m.Key, r.Node)
			return &pb.Response{Status: pb.Response_FORBIDDEN, Error: why}
		}
	}
	return nil
}
