// Package wal keeps a sequencer's Raft log, hard state and snapshots on disk.
//
// The log is a run of numbered segment files, in which no record is ever changed. Each Save adds one
// group of records, closes it with a state record, and syncs. A group without its state record
// never happened, so a crash leaves the log as it was after some Save. Replacing entries is done
// by writing the new ones: a record for index i ends the log at i.
//
// One snapshot is the base, which the state record names. The log holds every entry after the base,
// and some before it for readers that are a little behind.
package wal

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// ErrDamaged marks stored bytes that are not what was written and synced.
var ErrDamaged = errors.New("damaged")

// ErrTrimmed marks a read of entries that the log no longer holds.
var ErrTrimmed = errors.New("the log no longer holds these entries")

// Options sizes a log.
type Options struct {
	// SegmentBytes is the size at which a segment is closed.
	SegmentBytes int64
	// CacheBytes is how much of the newest entries stays in memory.
	CacheBytes int64
	// KeepBytes is how much of the log before the base Trim leaves.
	KeepBytes int64
	// ZeroBytes is the most that a segment is filled with zeros ahead of its records.
	ZeroBytes int64
	// Salt is random. It goes into checksums, so that no entry's data can pass for a record.
	Salt uint32
}

// DefaultOptions suits a busy cluster.
func DefaultOptions(salt uint32) Options {
	return Options{SegmentBytes: 64 << 20, CacheBytes: 64 << 20, KeepBytes: 512 << 20, ZeroBytes: 1 << 20, Salt: salt}
}

// HardState is what Raft must remember besides the entries.
type HardState struct {
	Term, Vote, Commit uint64
}

// Position names an entry. Positions order logs as Raft's elections do.
type Position struct {
	Term, Index uint64
}

// Before reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) Before(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// Update is one atomic change to the log.
type Update struct {
	// Base, if set, becomes the base. WriteSnapshot has stored it.
	Base *pb.SnapshotHead
	// Reset drops every entry before Entries are added.
	Reset bool
	// Each entry replaces whatever is at or after its index.
	Entries []*raftpb.Entry
	State   HardState
}

// Log is safe for concurrent use, but only one Save may run at a time.
type Log struct {
	saveTime atomic.Int64

	fs      vfs.FS
	dir     string
	options Options

	// Only Save touches these.
	active vfs.File
	zeroed int64 // the size of active, or more if the disk had no room
	buffer []byte
	zeros  []byte
	failed error

	mu       sync.Mutex
	segments []*segment
	state    HardState
	base     *pb.SnapshotHead
	slots    []slot // consecutive entries
	uncached int    // slots before this one are not in memory
	cached   int64
}

// slot says where an entry is.
type slot struct {
	Position
	segment *segment
	offset  int64
	size    int64 // of the whole record
	kind    raftpb.EntryType
	entry   *raftpb.Entry // nil unless cached
}

// Save writes and syncs an update. After one failure every Save fails, because nobody
// knows what a failed sync left on the disk.
func (l *Log) Save(update Update) error {
	defer func(start time.Time) { l.saveTime.Add(int64(time.Since(start))) }(time.Now())
	if l.failed == nil {
		if err := l.save(update); err != nil {
			l.failed = fmt.Errorf("writing the log in %s: %w", l.dir, err)
		}
	}
	return l.failed
}

// SaveTime returns the time that has been spent in Save. Any goroutine may call it.
func (l *Log) SaveTime() time.Duration { return time.Duration(l.saveTime.Load()) }

func (l *Log) save(update Update) error {
	l.mu.Lock()
	current, base := l.segments[len(l.segments)-1], l.base
	l.mu.Unlock()
	if current.size >= l.options.SegmentBytes {
		var err error
		if current, err = l.startSegment(current); err != nil {
			return err
		}
	}
	if update.Base != nil {
		base = update.Base
	}

	buffer := l.buffer[:0]
	if update.Reset {
		buffer = current.appendRecord(buffer, record{kind: kindReset})
	}
	slots := make([]slot, len(update.Entries))
	for i, entry := range update.Entries {
		start := len(buffer)
		at := Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		buffer = current.appendRecord(buffer, record{kind: byte(entry.GetType()), Position: at, data: entry.GetData()})
		slots[i] = slot{at, current, current.size + int64(start), int64(len(buffer) - start), entry.GetType(), entry}
	}
	buffer = current.appendRecord(buffer, stateRecord(update.State, base))
	l.buffer = buffer
	if _, err := l.active.Write(buffer); err != nil {
		return err
	}
	l.zeroAhead(current.size+int64(len(buffer)), int64(len(buffer)))
	if err := l.active.SyncData(); err != nil {
		return err
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	current.size += int64(len(buffer))
	l.state, l.base = update.State, base
	l.index(update.Reset, slots)
	return nil
}

// index takes note of one group's entries.
func (l *Log) index(reset bool, slots []slot) {
	if reset {
		l.truncate(0)
	}
	for _, s := range slots {
		if at, ok := l.find(s.Index - 1); ok {
			l.truncate(at + 1)
		} else {
			l.truncate(0)
		}
		l.slots = append(l.slots, s)
		l.cached += s.size
		s.segment.highest = max(s.segment.highest, s.Index)
	}
	for ; l.cached > l.options.CacheBytes; l.uncached++ {
		l.cached -= l.slots[l.uncached].size
		l.slots[l.uncached].entry = nil
	}
}

func (l *Log) truncate(length int) {
	for _, s := range l.slots[max(length, l.uncached):] {
		l.cached -= s.size
	}
	clear(l.slots[length:])
	l.slots, l.uncached = l.slots[:length], min(l.uncached, length)
}

func (l *Log) find(index uint64) (int, bool) {
	if len(l.slots) == 0 || index < l.slots[0].Index || index > l.slots[len(l.slots)-1].Index {
		return 0, false
	}
	return int(index - l.slots[0].Index), true
}

// Trim deletes the snapshots before the base, and the segments before it beyond Options.KeepBytes.
// Only one Trim may run at a time.
func (l *Log) Trim() error { return l.trim(l.options.KeepBytes) }

// TrimAll is Trim with no KeepBytes.
func (l *Log) TrimAll() error { return l.trim(0) }

func (l *Log) trim(keepBytes int64) error {
	base, names := l.forget(keepBytes)
	for _, name := range names {
		// One at a time, so that a crash leaves no gap between segments.
		if err := errors.Join(l.fs.Remove(l.path(name)), l.syncDir()); err != nil {
			return err
		}
	}
	return l.removeSnapshots(func(index uint64) bool { return index < base })
}

// forget drops needless segments from memory, and returns the base's index and their names.
func (l *Log) forget(keepBytes int64) (base uint64, names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	base = l.base.GetIndex()
	var needless int
	var bytes int64
	for ; needless < len(l.segments)-1 && l.segments[needless].highest <= base; needless++ {
		bytes += l.segments[needless].size
	}
	for ; needless > 0 && bytes > keepBytes; needless-- {
		oldest := l.segments[0]
		for len(l.slots) > 0 && l.slots[0].segment == oldest {
			if l.uncached > 0 {
				l.uncached--
			} else {
				l.cached -= l.slots[0].size
			}
			l.slots[0] = slot{}
			l.slots = l.slots[1:]
		}
		bytes -= oldest.size
		names = append(names, segmentName(oldest.number))
		l.segments = l.segments[1:]
	}
	return base, names
}

// Close releases the open segment. No Save may be running.
func (l *Log) Close() error {
	return l.active.Close()
}
