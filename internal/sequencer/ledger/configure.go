package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/sequencer/placement"
	"github.com/branchyard/branchyard/internal/workspace/image"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	maxTenants = 4096
	// tenantBytes bounds one tenant's settings, which every node is sent.
	tenantBytes = 256 << 10
)

var (
	errTenantChanged = errors.New("the tenant was changed meanwhile")
	errHandingOver   = errors.New("it still executes a run, or has requests that no other gateway has taken")
)

func (l *Leader) configure(change *pb.Configure) *pb.Response {
	var err error
	switch {
	case change.SetTenant != nil:
		err = l.setTenant(change.PreviousTenant, change.SetTenant, change.MailboxesScanned)
	case change.DrainNode != "":
		err = l.nodes.drain(change.DrainNode)
	case change.RemoveNode != "":
		err = l.nodes.removeNode(change.RemoveNode)
	case change.SetImage != nil:
		err = l.setImage(change.SetImage)
	case change.Trust != nil:
		err = l.changeTrust(change.Trust)
	case len(change.CommittedBytes) > 0:
		err = l.raiseCommittedBytes(change.CommittedBytes)
	case change.KeepVersions != nil:
		err = l.setRetention(*change.KeepVersions, change.KeepSeconds)
	}
	response := &pb.Response{Config: l.state.config}
	if err != nil {
		response.Status, response.Error = pb.Response_INVALID, err.Error()
	}
	if errors.Is(err, errTenantChanged) || errors.Is(err, errScanAgain) || errors.Is(err, errHandingOver) {
		response.Status = pb.Response_CONFLICT
	}
	return response
}

func (l *Leader) raiseCommittedBytes(used map[string]uint64) error {
	for name, bytes := range used {
		if l.state.tenants[name] == nil {
			return fmt.Errorf("there is no tenant %.100q", name)
		} else if bytes > math.MaxInt64 { // or later commits could wrap it round
			return fmt.Errorf("tenant %s cannot have used %d bytes", name, bytes)
		}
	}
	l.reconfigure(&pb.Reconfigured{CommittedBytes: used})
	return nil
}

func (l *Leader) setTenant(previous, next *api.Tenant, scanned *uint64) error {
	var current *api.Tenant
	if t := l.state.tenants[next.Name]; t != nil {
		current = t.Tenant
	}
	next.Weight = max(next.Weight, 1)
	unfit := func(r rune) bool { return r == '/' || r == utf8.RuneError || unicode.IsSpace(r) || !unicode.IsPrint(r) }
	switch name := next.Name; {
	case current.EqualVT(next):
		return nil
	case !current.EqualVT(previous):
		return errTenantChanged
	case limits.CheckPath(name) != nil || strings.ContainsFunc(name, unfit):
		return fmt.Errorf("%q cannot name a tenant: use 1 to %d bytes of text with no slash or space", name, limits.NameLength)
	case current == nil && len(l.state.tenants) >= maxTenants:
		return fmt.Errorf("a cluster may have at most %d tenants", maxTenants)
	case next.CheckBatch > 1 && !upgrade.Complete(l.state.config):
		return errors.New("some nodes have an older version, which knows no batches: upgrade or remove them first")
	case len(next.HiddenKeys) > 0 && !upgrade.Complete(l.state.config):
		return errors.New("some nodes have an older version, which knows no hidden keys: upgrade or remove them first")
	case next.CheckBatch > limits.CheckBatch:
		return fmt.Errorf("at most %d runs may share a check", limits.CheckBatch)
	}
	if _, err := image.Find(l.state.config.Images, next.Image, next.Name); next.Image != "" && err != nil {
		return err
	}
	if scanned != nil {
		if err := l.addShadows(next, *scanned); err != nil {
			return err
		}
	}
	if err := limits.Check("the size of a tenant's settings", int64(next.SizeVT()), tenantBytes); err != nil {
		return err
	}
	l.reconfigure(&pb.Reconfigured{SetTenant: next})
	l.intake.turns.SetWeight(next.Name, next.Weight)
	return nil
}

func (nm *nodeManager) drain(name string) error {
	node := nm.state.nodes[name]
	switch {
	case node == nil:
		return fmt.Errorf("there is no node %q", name)
	case node.Draining:
		return nil
	}
	stays := func(other *pb.Node) bool {
		return other.Role == node.Role && other.Name != name && !other.Draining && (!other.Lost || node.Lost || node.Role == roleWorker)
	}
	if (node.Role == roleWorker || node.Role == roleGateway) && !slices.ContainsFunc(nm.state.config.Nodes, stays) {
		return fmt.Errorf("%s is the only %s that is not leaving or down: add or start another first", name, node.Role)
	}
	stores := nm.stores()
	for i := range stores {
		stores[i].Draining = stores[i].Draining || stores[i].Name == name
	}
	if shard, stranded := placement.Stranded(nm.state.config.Shards, stores, name); stranded {
		return fmt.Errorf("shard %d of %s has nowhere to go: add a store first, on a machine without its other replicas",
			shard, name)
	}
	node = node.CloneVT()
	node.Draining = true
	nm.reconfigure(&pb.Reconfigured{SetNode: node})
	return nil
}

// removeNode forgets a node that has no data and no runs. Removing one that is not there changes nothing.
func (nm *nodeManager) removeNode(name string) error {
	s := nm.state
	if len(name) > limits.NameLength {
		return fmt.Errorf("a node's name has at most %d bytes", limits.NameLength)
	}
	if s.wasRemoved(name) {
		return nil
	}
	otherSequencer := func(other *pb.Node) bool { return other.Role == roleSequencer && other.Name != name }
	if s.nodes[name].GetRole() == roleSequencer && !slices.ContainsFunc(s.config.Nodes, otherSequencer) {
		return fmt.Errorf("%s is the only sequencer: add another first", name)
	}
	for i, shard := range s.config.Shards {
		if slices.Contains(slices.Concat(shard.Replicas, shard.Joining, shard.Leaving), name) {
			return fmt.Errorf("%s still has shard %d: drain it, and wait until its shards have moved", name, i)
		}
	}
	runs := s.runs.on(name)
	if node := s.nodes[name]; node.GetRole() == roleGateway && node.Draining && !node.Lost && !node.Stopping {
		if beat := nm.members[name].heartbeat; beat == nil || beat.KeepsRequests || len(runs) > 0 {
			return fmt.Errorf("%s cannot be removed yet: %w", name, errHandingOver)
		}
	}
	if len(runs) > 0 {
		return fmt.Errorf("%s still executes run %s: drain it, and wait until its runs have ended", name, runs[0].Run)
	}
	nm.forget(&pb.Reconfigured{RemoveNode: name})
	return nil
}

// forget logs a change that takes a node out of the configuration.
func (nm *nodeManager) forget(change *pb.Reconfigured) {
	nm.reconfigure(change)
	name := cmp.Or(change.RemoveNode, change.ForgetNode)
	delete(nm.members, name)
	nm.health.monitor.Forget(name)
}
