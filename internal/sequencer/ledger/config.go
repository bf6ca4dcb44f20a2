package ledger

import (
	"cmp"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

type tenant struct {
	*api.Tenant
	number               int // from 0, in this State only. No tenant is ever removed
	live                 int
	bookkeeping          int // those of the live runs that the durable queue makes for it
	operators            int // those that are the operator's, and only listed under it
	commits, cost, bytes uint64
	attached             attached

	// Only a leader sets the rest.
	killedBelow uint64 // the serial that a kill of all its runs has reached, while one is under way
	refused     uint64
	cpuUs       uint64
	standing
}

// nextConfig returns a copy of the configuration that shares its parts.
func (s *State) nextConfig() *pb.Config {
	config := shallowCopy(s.config)
	config.Epoch++
	return config
}

func shallowCopy(c *pb.Config) *pb.Config {
	return &pb.Config{
		Epoch: c.Epoch, Nodes: c.Nodes, Shards: c.Shards, Tenants: c.Tenants,
		Policy: c.Policy, PolicyVersion: c.PolicyVersion, KeepVersions: c.KeepVersions, KeepSeconds: c.KeepSeconds,
		Trust: c.Trust, JoinKeys: c.JoinKeys, Images: c.Images, OmittedWorkers: c.OmittedWorkers,
	}
}

func (s *State) setConfig(config *pb.Config) {
	s.config = config
	s.nodes = make(map[string]*pb.Node, len(config.Nodes))
	s.leases = newLeaseSet(config.Nodes)
	for _, node := range config.Nodes {
		s.nodes[node.Name] = node
	}
	for _, settings := range config.Tenants {
		if s.tenants[settings.Name] == nil {
			s.tenants[settings.Name] = &tenant{number: len(s.tenants)}
		}
		s.tenants[settings.Name].Tenant = settings
	}
}

func (s *State) applyReconfigured(change *pb.Reconfigured) {
	if upgrade.Complete(s.config) { // or a node of the last release would have another state
		s.rememberReplaced(change)
	}
	config := s.nextConfig()
	if change.SetNode != nil {
		config.Nodes = withNamed(config.Nodes, change.SetNode)
	}
	if name := cmp.Or(change.RemoveNode, change.ForgetNode); name != "" {
		config.Nodes = slices.DeleteFunc(slices.Clone(config.Nodes), func(node *pb.Node) bool { return node.Name == name })
	}
	if change.RemoveNode != "" {
		distrustNodes(config, change.RemoveNode)
	}
	if change.Trust != nil {
		applyTrustChange(config, change.Trust)
	}
	if change.OldestRelease > 0 {
		nextTrust(config).OldestRelease = change.OldestRelease
	}
	if len(change.Shards) > 0 {
		config.Shards = change.Shards
	}
	if change.SetTenant != nil {
		config.Tenants = withNamed(config.Tenants, change.SetTenant)
	}
	if change.SetImage != nil {
		config.Images = withImage(config.Images, change.SetImage)
	}
	if change.KeepVersions != nil {
		config.KeepVersions, config.KeepSeconds = *change.KeepVersions, change.KeepSeconds
	}
	for name, bytes := range change.CommittedBytes {
		s.tenants[name].bytes = max(s.tenants[name].bytes, bytes)
	}
	s.setConfig(config)
}

// withNamed returns a copy of a list sorted by name, with item added or in the place of its namesake.
func withNamed[T interface{ GetName() string }](list []T, item T) []T {
	i, found := slices.BinarySearchFunc(list, item, func(a, b T) int { return strings.Compare(a.GetName(), b.GetName()) })
	rest := list[i:]
	if found {
		rest = rest[1:]
	}
	return slices.Concat(list[:i], []T{item}, rest)
}
