package replica

import (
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
)

type pathChange struct {
	version       uint64
	path, listing uint32 // tags
}

func changeOf(path string, version uint64) pathChange {
	return pathChange{version, storeapi.PathTag(path), storeapi.ListingTag(keys.Parent(path))}
}

// A changeLog lists every change to a shard's paths after one version and up to another, so that workers can keep
// their caches true. It is only in memory. Replica.caching guards it.
type changeLog struct {
	since, through uint64
	changes        []pathChange // in order of version
}

// skipTo starts again at a version, unless the log is there already.
func (l *changeLog) skipTo(version uint64) {
	if l.through != version {
		*l = changeLog{since: version, through: version}
	}
}

// extend takes all the changes from one version to another.
func (l *changeLog) extend(from, to uint64, changes []pathChange) {
	l.skipTo(from)
	l.through, l.changes = to, append(l.changes, changes...)
	if len(l.changes) > 2*keptChanges {
		dropped := len(l.changes) - keptChanges
		l.since = l.changes[dropped-1].version
		l.changes = slices.Clone(l.changes[dropped:])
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
