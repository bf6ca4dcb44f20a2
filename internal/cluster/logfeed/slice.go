// Package logfeed cuts the log down to what some shards need, and says which shard keeps each record.
package logfeed

import "fmt"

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
