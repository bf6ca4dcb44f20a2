package wal

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// State returns the last saved hard state.
func (l *Log) State() HardState {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state
}

// Base describes the base snapshot. It is nil in a log that never had one.
func (l *Log) Base() *pb.SnapshotHead {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.base
}

// First returns the lowest index that Entries can return, now or once it is saved.
func (l *Log) First() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.slots) == 0 {
		return l.base.GetIndex() + 1
	}
	return l.slots[0].Index
}

// Last returns where the log ends.
func (l *Log) Last() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last()
}

func (l *Log) last() Position {
	if len(l.slots) == 0 {
		return Position{Term: l.base.GetTerm(), Index: l.base.GetIndex()}
	}
	return l.slots[len(l.slots)-1].Position
}

// Term returns the term of an entry or of the base.
func (l *Log) Term(index uint64) (term uint64, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at, ok := l.find(index); ok {
		return l.slots[at].Term, true
	}
	return l.base.GetTerm(), index == l.base.GetIndex()
}

// Bytes returns the size of the segments.
func (l *Log) Bytes() (total int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		total += s.size
	}
	return total
}

// BytesBetween returns how far an entry begins after an earlier one on the disk, or 0 if the log lacks either.
func (l *Log) BytesBetween(first, last uint64) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	from, hasFirst := l.find(first)
	to, hasLast := l.find(last)
	if !hasFirst || !hasLast || to < from {
		return 0
	}
	bytes := l.slots[to].offset - l.slots[from].offset
	for _, s := range slices.Backward(l.segments) {
		if s.number < l.slots[from].segment.number {
			break
		} else if s.number < l.slots[to].segment.number {
			bytes += s.size
		}
	}
	return bytes
}

// MembershipChanges returns the indexes of the entries after the base that change the Raft group.
func (l *Log) MembershipChanges() (indexes []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.slots {
		if s.kind != raftpb.EntryNormal && s.Index > l.base.GetIndex() {
			indexes = append(indexes, s.Index)
		}
	}
	return indexes
}

// Entries returns consecutive entries starting at first and not passing last: at least one,
// and about maxBytes at most. The caller must not change them.
func (l *Log) Entries(first, last uint64, maxBytes int64) ([]*raftpb.Entry, error) {
	slots, file, err := l.locate(first, last, maxBytes)
	if err != nil {
		return nil, err
	}
	if file != nil {
		defer file.Close()
		if err := l.load(file, slots); err != nil {
			return nil, err
		}
	}
	entries := make([]*raftpb.Entry, len(slots))
	for i, s := range slots {
		entries[i] = s.entry
	}
	return entries, nil
}

// locate picks slots that are all in memory or all in one segment. It opens that
// segment under the lock, so that Trim cannot delete it first.
func (l *Log) locate(first, last uint64, maxBytes int64) (slots []slot, file vfs.File, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	start, ok := l.find(first)
	if !ok {
		return nil, nil, fmt.Errorf("entry %d: %w", first, ErrTrimmed)
	}
	head, end := l.slots[start], start+1
	for bytes := head.size; end < len(l.slots); end++ {
		next := l.slots[end]
		if bytes += next.size; next.Index > last || bytes > maxBytes || head.entry == nil && next.segment != head.segment {
			break
		}
	}
	if head.entry == nil {
		file, err = l.fs.Open(l.path(segmentName(head.segment.number)))
	}
	return slices.Clone(l.slots[start:end]), file, err
}

// load fills in the slots' entries with one read.
func (l *Log) load(file vfs.File, slots []slot) error {
	first, last := slots[0], slots[len(slots)-1]
	span := make([]byte, last.offset+last.size-first.offset)
	if _, err := file.ReadAt(span, first.offset); err != nil {
		return fmt.Errorf("reading entry %d in %s: %w", first.Index, l.dir, err)
	}
	for i, s := range slots {
		r, ok := s.segment.parseRecord(span[s.offset-first.offset:])
		if !ok || r.Position != s.Position {
			return l.damaged(segmentName(s.segment.number), fmt.Sprintf("entry %d fails its checksum", s.Index))
		}
		slots[i].entry = r.entry()
	}
	return nil
}
