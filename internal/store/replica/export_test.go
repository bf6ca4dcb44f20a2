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

// BuiltBytes returns how much the kept versions of a merged file take.
func (r *Replica) BuiltBytes(path string) int64 { return r.merged.buildsOf(path, 0).bytes.Load() }

// SavedFormat returns the format that another program would find.
func (r *Replica) SavedFormat() uint32 {
	state := &pb.StoreState{}
	_, _ = r.getMessage(stateKey, state)
	return state.Format
}

// IndexRows counts the rows of the index of history.
func (r *Replica) IndexRows() (rows int) {
	for _, s := range r.shards {
		_ = r.scanPrefix(tableKey(s.number, tableIndex), nil, func(_, _ []byte) (bool, error) {
			rows++
			return true, nil
		})
	}
	return rows
}

// IndexBytes returns about how much of the disk the index of history takes.
func (r *Replica) IndexBytes() (total uint64) {
	for _, s := range r.shards {
		size, _ := r.db.EstimateDiskUsage(tableKey(s.number, tableIndex), tableKey(s.number, tableIndex+1))
		total += size
	}
	return total
}

// StepRecords is about how many records ApplyStep takes.
const StepRecords = stepRecords

// ApplyStep does what Apply does under one hold of the lock.
func (r *Replica) ApplyStep(feed *Feed) (more bool, err error) {
	more, _, err = r.applyStep(feed)
	return more, err
}

// WhileWritingRows holds the lock for rows during a call, as applying the log or a copy does.
func (r *Replica) WhileWritingRows(call func()) {
	r.writing.Lock()
	defer r.writing.Unlock()
	call()
}

// FinishedBefore does a Sync's part for staged pieces, in WhileWritingRows. A scrub may remove the segments before the one that it returns.
func (r *Replica) FinishedBefore() (segment uint32, err error) {
	indexed, err := r.indexStaged()
	return indexed.segment, err
}
