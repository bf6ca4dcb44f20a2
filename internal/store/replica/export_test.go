package replica

import (
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// FlushMemtable does what Pebble does by itself whenever its memtable is full.
func (r *Replica) FlushMemtable() error { return r.db.Flush() }

// IsCached reports whether a lookup of a path at the head would need no rows.
func (r *Replica) IsCached(path string) bool {
	seen := []sighting{sightingOf(r.shards[keys.ShardOfPath(path, len(r.shards))], name{pb.Space_PATHS, path})}
	r.sight(seen)
	return seen[0].found.is(seen[0].name)
}

// PendingImports counts the imports that are kept in memory, once for each shard.
func (r *Replica) PendingImports() int { return len(r.pending.imports) }
