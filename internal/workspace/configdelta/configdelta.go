// Package configdelta sends a configuration as its difference from the one that a node has.
//
// Every node needs each new epoch before its next run starts, and most epochs change one node or one shard. So a delta
// is a Config in which each node, shard and tenant that the base has at the same place is left blank.
package configdelta

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

type element[T any] interface {
	*T
	EqualVT(*T) bool
	SizeVT() int
}

// Subtract turns a shallow copy of a configuration into its delta from a base.
func Subtract(config, base *pb.Config) {
	config.Nodes = blankUnchanged(config.Nodes, base.Nodes)
	config.Shards = blankUnchanged(config.Shards, base.Shards)
	config.Tenants = blankUnchanged(config.Tenants, base.Tenants)
}

// blankUnchanged relies on nothing becoming blank: nodes and tenants have names, and a placed shard has replicas.
func blankUnchanged[T any, P element[T]](list, base []P) []P {
	list, blank := slices.Clone(list), P(new(T))
	for i := range min(len(list), len(base)) {
		if list[i].EqualVT(base[i]) {
			list[i] = blank
		}
	}
	return list
}

func fillBlanks[T any, P element[T]](list, base []P) {
	for i := range min(len(list), len(base)) {
		if list[i].SizeVT() == 0 {
			list[i] = base[i]
		}
	}
}

// A Receiver keeps a node's configuration. Its zero value has none. Only one heartbeat may be under way at a time.
type Receiver struct {
	config *pb.Config
	tag    uint64
}

// Describe says in a heartbeat which configuration the node has.
func (r *Receiver) Describe(beat *pb.Heartbeat) {
	beat.ConfigEpoch, beat.ConfigTag = r.config.GetEpoch(), r.tag
}

// Receive takes over the configuration in that heartbeat's response. It returns it whole, or nil if it is not newer.
func (r *Receiver) Receive(response *pb.Response) *pb.Config {
	config := response.Config
	if config.GetEpoch() <= r.config.GetEpoch() {
		return nil
	}
	if response.ConfigIsDelta {
		fillBlanks(config.Nodes, r.config.GetNodes())
		fillBlanks(config.Shards, r.config.GetShards())
		fillBlanks(config.Tenants, r.config.GetTenants())
	}
	r.config, r.tag = config, response.ConfigTag
	return config
}
