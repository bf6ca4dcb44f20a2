package keys

import (
	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// HistoryBlock is how many consecutive versions keep their history on one shard.
const HistoryBlock = 1024

// ShardOfName places a directory's entries, a context key, a counter, a mailbox or a run's receipt.
func ShardOfName(name string, shards int) int { return int(xxhash.Sum64String(name) % uint64(shards)) }

// ShardOfPath places a path and its bodies with the rest of its directory.
func ShardOfPath(path string, shards int) int { return ShardOfName(Parent(path), shards) }

// ShardOfVersion places history.
func ShardOfVersion(version uint64, shards int) int {
	return int(version / HistoryBlock % uint64(shards))
}

// ShardOf places a mutation.
func ShardOf(m *pb.Mutation, shards int) int {
	if m.Op <= pb.Mutation_REMOVE_DIR {
		return ShardOfPath(m.Key, shards)
	}
	return ShardOfName(m.Key, shards)
}
