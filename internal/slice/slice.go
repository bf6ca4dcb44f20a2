// Package slice cuts the log down to what some shards need, and says which shard keeps each record.
package slice

import (
	"fmt"

	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/pb"
)

// ShardOfChunks places the history of an import's chunks.
func ShardOfChunks(serial uint64, shards int) int { return int(serial % uint64(shards)) }

// A Set is some of a cluster's shards. Its length is the number of shards in the cluster.
type Set []bool

// NewSet returns the set of the wanted shards, out of shards.
func NewSet(shards int, wanted []uint32) (Set, error) {
	set := make(Set, shards)
	for _, shard := range wanted {
		if int(shard) >= shards {
			return nil, fmt.Errorf("there is no shard %d: the cluster has %d", shard, shards)
		}
		set[shard] = true
	}
	return set, nil
}

// Cut returns an encoded Batch less what the set's shards do not need. It never changes encoded,
// and returns it as it is if the set holds every shard.
//
// Every end leaves at least its serial, its head and its number of chunks, because any shard may
// hold bodies or chunks of that run.
func (s Set) Cut(encoded []byte) ([]byte, error) {
	if s.whole() {
		return encoded, nil
	}
	var batch pb.Batch
	if err := batch.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode a batch: %w", err)
	}
	kept := batch.Records[:0]
	for _, record := range batch.Records {
		if end := record.GetEnd(); end != nil {
			s.cutEnd(end)
		} else if chunk := record.GetChunk(); chunk == nil {
			continue
		} else if !s[ShardOfChunks(chunk.Serial, len(s))] {
			chunk.Mutations = s.mutations(chunk.Mutations)
		}
		kept = append(kept, record)
	}
	batch.Records = kept
	return batch.MarshalVT()
}

func (s Set) whole() bool {
	for _, wanted := range s {
		if !wanted {
			return false
		}
	}
	return true
}

func (s Set) cutEnd(end *pb.End) {
	if s[keys.ShardOfVersion(end.Head, len(s))] {
		return
	}
	if !s[keys.ShardOfName(end.Receipt.GetId(), len(s))] {
		end.Receipt, end.Output, end.KeptChanges = nil, nil, nil
	}
	if commit := end.Commit; commit != nil {
		end.Commit = &pb.Commit{Version: commit.Version, Chunks: commit.Chunks, Mutations: s.mutations(commit.Mutations)}
	}
}

func (s Set) mutations(all []*pb.Mutation) []*pb.Mutation {
	kept := all[:0]
	for _, mutation := range all {
		if s[keys.ShardOf(mutation, len(s))] {
			kept = append(kept, mutation)
		}
	}
	return kept
}
