package replica

import (
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// keptChanges is how many changes a shard remembers at least, and half as many as it does at most.
	keptChanges = 8 << 10
	// maxTags bounds one PathChanges.
	maxTags = 64 << 10
	// maxPatch bounds the names in a ListingPatch.
	maxPatch = 1024
)

type pathChange struct {
	version       uint64
	path, listing uint32 // tags
	start, end    uint32 // of the path's last name, in its list's names
}

// A changeList has no pointer for each change. A copy stays true while the original is appended to.
type changeList struct {
	changes []pathChange // in order of version
	names   []byte
}

func (l *changeList) add(path string, version uint64) {
	start := len(l.names)
	l.names = append(l.names, lastName(path)...)
	l.changes = append(l.changes, pathChange{version, storeapi.PathTag(path), storeapi.ListingTag(keys.Parent(path)), uint32(start), uint32(len(l.names))})
}

// addFrom appends another list's changes, from one of them on.
func (l *changeList) addFrom(other changeList, first int) {
	if first == len(other.changes) {
		return
	}
	start := other.changes[first].start
	shift := uint32(len(l.names)) - start
	l.names, l.changes = append(l.names, other.names[start:]...), slices.Grow(l.changes, len(other.changes)-first)
	for _, c := range other.changes[first:] {
		c.start, c.end = c.start+shift, c.end+shift
		l.changes = append(l.changes, c)
	}
}

func (l *changeList) reset() { l.changes, l.names = l.changes[:0], l.names[:0] }

// A changeLog lists every change to a shard's paths after one version and up to another, so that workers can keep
// their caches true. It is only in memory. Replica.caching guards it.
type changeLog struct {
	since, through uint64
	changeList
}

// skipTo starts again at a version, unless the log is there already.
func (l *changeLog) skipTo(version uint64) {
	if l.through != version {
		*l = changeLog{since: version, through: version}
	}
}

// extend takes all the changes from one version to another.
func (l *changeLog) extend(from, to uint64, changes changeList) {
	l.skipTo(from)
	l.through = to
	if l.addFrom(changes, 0); len(l.changes) > 2*keptChanges {
		dropped := len(l.changes) - keptChanges
		var kept changeList
		kept.addFrom(l.changeList, dropped)
		l.since, l.changeList = l.changes[dropped-1].version, kept
	}
}

// after returns the changes after a version, or false if some are not in the log.
func (l *changeLog) after(version uint64) ([]pathChange, bool) {
	if version < l.since {
		return nil, false
	}
	first := len(l.changes)
	for first > 0 && l.changes[first-1].version > version {
		first--
	}
	return l.changes[first:], true
}

// changedNames returns, in order, at least the names in a directory that changed between two versions.
// It reports false if the log does not cover those, or there are more than maxPatch.
func (r *Replica) changedNames(s *shard, dir string, one, other uint64) ([]string, bool) {
	r.caching.Lock()
	if at := s.at.Load(); at != nil {
		s.changed.skipTo(at.version)
	}
	log := s.changed
	r.caching.Unlock()
	changes, complete := log.after(min(one, other))
	if !complete || log.through < max(one, other) {
		return nil, false
	}
	tag, names := storeapi.ListingTag(dir), map[string]bool{}
	for _, c := range changes {
		if c.listing == tag && c.version <= max(one, other) && !names[string(log.names[c.start:c.end])] {
			names[string(log.names[c.start:c.end])] = true
		}
	}
	return slices.Sorted(maps.Keys(names)), len(names) <= maxPatch
}

// pathChanges returns the changes after a version of each shard, or nil if there is not one for each.
func (r *Replica) pathChanges(after []uint64) *pb.PathChanges {
	if len(after) != len(r.shards) {
		return nil
	}
	reply := &pb.PathChanges{Through: make([]uint64, len(after))}
	r.caching.Lock()
	defer r.caching.Unlock()
	for number, s := range r.shards {
		at := s.at.Load()
		if at == nil || at.version < after[number] {
			continue
		}
		reply.Through[number] = at.version
		s.changed.skipTo(at.version) // it may have been opened or rebuilt there
		changes, complete := s.changed.after(after[number])
		if !complete || len(reply.Tags)+2*len(changes) > maxTags {
			reply.Gaps = append(reply.Gaps, s.number)
			continue
		}
		for _, c := range changes {
			reply.Tags = append(reply.Tags, c.path, c.listing)
		}
	}
	return reply
}
