package replica

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Warm does a little to fill the caches of some cold shard, and reports whether there was one.
// Reading paths in order costs a fraction of what a lookup pays for each miss.
func (r *Replica) Warm() (more bool, err error) {
	for _, s := range r.shards {
		if more, err := r.fillFilter(s); more || err != nil {
			return more, err
		}
		r.caching.Lock()
		at, from, crowded := s.at.Load(), s.cold, s.currents.table.Crowded()
		s.cold = nil
		r.caching.Unlock()
		if at == nil || from == nil || crowded {
			continue
		}
		next, err := r.warm(s, from, at.version)
		r.caching.Lock()
		if s.cold == nil {
			s.cold = next
		}
		r.caching.Unlock()
		return err == nil, err
	}
	return r.warmRosters()
}

type shardDir struct {
	shard *shard
	dir   string
}

// warmRosters loads the rosters of some directories that imports have added to.
func (r *Replica) warmRosters() (more bool, err error) {
	const stepDirs = 64
	r.caching.Lock()
	dirs := r.unlisted[:min(len(r.unlisted), stepDirs)]
	r.unlisted = r.unlisted[len(dirs):]
	if len(r.unlisted) == 0 {
		r.unlisted = nil
	}
	r.caching.Unlock()
	for _, next := range dirs {
		if _, err := r.rosterOf(next.shard, next.dir); err != nil && !errors.Is(err, ErrNotHeld) {
			return false, err
		}
	}
	return len(dirs) > 0, nil
}

func (r *Replica) warm(s *shard, from []byte, version uint64) (next []byte, err error) {
	if err := r.settle(s); err != nil {
		return nil, err
	}
	pieces, err := r.db.NewIter(&pebble.IterOptions{LowerBound: tableKey(s.number, tablePieces), UpperBound: tableKey(s.number, tablePieces+1)})
	if err != nil {
		return nil, err
	}
	visited := 0
	var names *roster // nil for a directory that the step before began
	if bytes.Equal(from, spaceKey(s.number, pb.Space_PATHS)) {
		names = &roster{}
	}
	var dir string
	if names == nil {
		_, path := parseGroup(from)
		dir = keys.Parent(path)
	}
	err = r.groups(s, from, spaceKey(s.number, pb.Space_PATHS+1), version, true, func(group []byte, entry *pb.Entry) bool {
		if visited++; visited > stepRows {
			next = bytes.Clone(group)
			return false
		}
		_, path := parseGroup(group)
		if keys.Parent(path) != dir {
			names.finish(s, version)
			dir = keys.Parent(path)
			names = &roster{dir: dir}
		}
		if names != nil {
			names.add(lastName(path))
		}
		if entry.Kind == pb.Entry_MISSING {
			return true
		}
		r.merged.watch(path, entry)
		n := name{pb.Space_PATHS, path}
		c := newCurrent(n, entry)
		if piece, staged := c.piece(s.number); staged {
			at, _ := seekCommitted(pieces, piece)
			c.locate(at)
		}
		s.currents.offer(n, c, version)
		return true
	})
	if next == nil && err == nil {
		names.finish(s, version)
	}
	return next, errors.Join(err, pieces.Close())
}

// finish offers a roster, which may be nil, if it has any names.
func (o *roster) finish(s *shard, version uint64) {
	if o != nil && o.count > 0 {
		o.offer(s, version)
	}
}
