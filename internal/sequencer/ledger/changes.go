package ledger

import (
	"cmp"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// keptChanges bounds the keys in a changeFeed: about a second's worth at 40,000 commits a second.
const keptChanges = 1 << 19

// A changeFeed lists the keys that the latest batches changed, for gateways to tell their workers (package invalidation).
// Followers keep one too, so that it goes on across a failover. No snapshot holds it, and no verdict depends on it.
type changeFeed struct {
	batches []*pb.Changes // never changed once they are here
	keys    int
	open    []uint32 // of the batch being applied
}

func (f *changeFeed) add(changed ...keys.Key) {
	for _, key := range changed[:min(len(changed), keptChanges-len(f.open))] {
		f.open = append(f.open, keys.Short(key))
	}
}

func (f *changeFeed) seal(index, head uint64) {
	if len(f.open) == 0 {
		return
	}
	f.batches = append(f.batches, &pb.Changes{Index: index, Head: head, Keys: slices.Clone(f.open)})
	for f.keys += len(f.open); f.keys > keptChanges; f.batches[0], f.batches = nil, f.batches[1:] {
		f.keys -= len(f.batches[0].Keys)
	}
	f.open = f.open[:0]
}

func (f *changeFeed) after(index uint64) []*pb.Changes {
	first, _ := slices.BinarySearchFunc(f.batches, index+1, func(batch *pb.Changes, index uint64) int { return cmp.Compare(batch.Index, index) })
	return slices.Clone(f.batches[first:])
}
