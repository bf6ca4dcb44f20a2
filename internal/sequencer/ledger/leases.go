package ledger

import (
	"math/bits"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// leaseOf stands for one incarnation of a node, and is never 0. Looking up a name would miss the cache three times.
func leaseOf(node string, incarnation uint64) uint64 { return max(hashID(node)^incarnation, 1) }

// A leaseSet has the leases that have not run out. It uses open addressing, so that a lookup can be loaded ahead.
type leaseSet struct {
	slots   []uint64
	workers int // how many of them are workers'
}

func newLeaseSet(nodes []*pb.Node) *leaseSet {
	s := &leaseSet{slots: make([]uint64, 2<<bits.Len(uint(len(nodes))))}
	for _, node := range nodes {
		if lease := leaseOf(node.Name, node.Incarnation); !node.Lost {
			*s.find(lease) = lease
		}
		if node.Role == roleWorker && !node.Lost {
			s.workers++
		}
	}
	return s
}

func (s *leaseSet) slot(i uint64) *uint64 { return &s.slots[i&uint64(len(s.slots)-1)] }

// find returns the lease's slot, or the empty one where it would go.
func (s *leaseSet) find(lease uint64) *uint64 {
	i := lease
	for *s.slot(i) != 0 && *s.slot(i) != lease {
		i++
	}
	return s.slot(i)
}

func (s *leaseSet) has(lease uint64) bool { return *s.find(lease) != 0 }
