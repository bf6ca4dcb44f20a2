// Package cost gives the size of a commit, by which tenants share the cluster.
package cost

import "github.com/branchyard/branchyard/internal/workspace/pb"

// Work is counted in key lookups. A commit's cost is its work in whole units, so an ordinary commit costs 1,
// and each 8 changes, 64 reads or 256 KiB add 1 more.
const (
	Unit         = 64
	MutationWork = 8
	BytesPerWork = 4096
)

// StoredBytes returns what a mutation adds to the history.
func StoredBytes(m *pb.Mutation) uint64 {
	size := uint64(len(m.GetKey())+len(m.GetValue())) + m.GetBody().GetSize()
	for _, splice := range m.GetEdit().GetSplices() {
		size += uint64(len(splice.GetInsert()))
	}
	return size
}

// Work returns what it takes to validate and log a commit.
func Work(reads int, mutations []*pb.Mutation) uint64 {
	var size uint64
	for _, m := range mutations {
		size += StoredBytes(m)
	}
	return Unit + uint64(reads+MutationWork*len(mutations)) + size/BytesPerWork
}

// Of returns the size of a commit in the unit of fair shares, not counting the chunks that it publishes.
func Of(commit *pb.Commit) uint32 {
	return uint32(Work(len(commit.GetReads()), commit.GetMutations()) / Unit)
}
