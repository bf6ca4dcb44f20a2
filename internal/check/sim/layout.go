package sim

import (
	"fmt"

	"github.com/branchyard/branchyard/internal/sequencer/placement"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A layout says which stores share a host, and which hosts a zone. Each store still fails by itself.
type layout struct{ storesPerHost, zones int }

// layoutOf gives the seeds that have no story a crowded layout in turn.
func layoutOf(seed uint64) layout {
	if storyOf(seed) == zoneIsLost {
		return layout{storesPerHost: 1, zones: zoneCount}
	}
	if storyOf(seed) < storyCount {
		return layout{storesPerHost: 1}
	}
	return []layout{{1, 0}, {2, 0}, {1, 3}, {1, 2}}[seed/storyCycle%4]
}

// locate sets the address and zone of the store with this number.
func (l layout) locate(number int, node *pb.Node) {
	host := number / l.storesPerHost
	node.Address = fmt.Sprintf("host-%d:%d", host, number)
	if l.zones > 0 {
		node.Zone = fmt.Sprint("zone-", host%l.zones)
	}
}

// auditShards checks that shards start on as many hosts and zones as the stores have, and never go to fewer hosts.
func (s *simulation) auditShards(index uint64, shards []*pb.Shard) {
	a := &s.auditor
	if len(shards) == 0 || index < a.shardsIndex {
		return
	}
	var first []string
	for _, n := range s.stores[:s.shape.stores] {
		first = append(first, n.Name)
	}
	for i, shard := range shards {
		hosts, zones := s.spread(shard.Replicas)
		leastHosts, leastZones := s.spread(first)
		if a.shards != nil {
			leastHosts, _ = s.spread(a.shards[i].Replicas)
			leastZones = 0
		}
		if hosts < leastHosts || zones < leastZones {
			s.failf("entry %d puts shard %d on %v, which have only %d hosts and %d zones", index, i, shard.Replicas, hosts, zones)
		}
	}
	a.shards, a.shardsIndex = shards, index
}

// spread counts the hosts and zones of some stores, up to the number of a shard's replicas.
func (s *simulation) spread(names []string) (hosts, zones int) {
	seenHosts, seenZones := map[string]bool{}, map[string]bool{}
	for _, name := range names {
		for number, n := range s.stores {
			if n.Name == name {
				var node pb.Node
				s.shape.layout.locate(number, &node)
				seenHosts[pb.Machine(node.Address)], seenZones[node.Zone] = true, true
			}
		}
	}
	return min(len(seenHosts), placement.Replicas), min(len(seenZones), placement.Replicas)
}
