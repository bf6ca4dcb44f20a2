package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/branchyard/branchyard/internal/base/cache"
	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	minCheckpointGap = 256  // edits
	maxDue           = 1024 // files waiting for a checkpoint
)

// merged serves files that are a body with edits on top.
//
// Applying an edit writes one small row and touches no content. Content is put together only when
// somebody reads it, from the nearest earlier point: a version that was read, a checkpoint, a fold or the
// body. A checkpoint is taken about once per edit per KiB of the file, so its cost for each edit is the
// same for any size of file.
type merged struct {
	mutex  sync.Mutex
	recent *cache.Cache[string, *builds]
	due    []editedFile
	// watched has the paths of those that may be large.
	watched map[string]bool
	// fileBytes is the most that one file's builds may take, unless the file alone comes near it.
	fileBytes int64
}

type editedFile struct {
	path string
	file *pb.Entry
}

func newMerged(capacity int64) merged {
	return merged{recent: cache.New[string, *builds](capacity), fileBytes: capacity / 2, watched: map[string]bool{}}
}

// checkpointGap is how many edits lie between the checkpoints of a file of this size.
func checkpointGap(size uint64) uint64 { return max(minCheckpointGap, uint64(1)<<bits.Len64(size>>10)) }

func (m *merged) noteEdit(edited editedFile) {
	if m.watch(edited.path, edited.file); edited.file.Edits%checkpointGap(edited.file.Size) != 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.due) < maxDue {
		m.due = append(m.due, edited)
	}
}

func (m *merged) buildsOf(path string, size uint64) *builds {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	b, ok := m.recent.Get(path)
	if !ok {
		b = &builds{}
	}
	m.recent.Put(path, b, max(int64(size), b.bytes.Load())+int64(min(size, maxTrail))+64<<10)
	return b
}

// mergedContent returns the content of a file that has edits. For a reader, whose like may want any version nearby,
// it also keeps those on the way.
func (r *Replica) mergedContent(s *shard, path string, file *pb.Entry, forReader bool) (rope.Rope, error) {
	b := r.merged.buildsOf(path, file.Size)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	last := b.nearest(file)
	if last.version == file.Version {
		return last.content, nil
	}
	last, rows, err := r.startFor(s, path, file, last)
	if err != nil {
		return rope.Rope{}, err
	}
	defer r.merged.buildsOf(path, file.Size) // to weigh it again
	size := int64(file.Size)
	limit := max(min(r.merged.fileBytes, buildsPerFile*size), size+size/2, leastBuildBytes)
	for i, row := range slices.Backward(rows) {
		if forReader && i < buildsOnTheWay {
			b.keep(last, limit)
		}
		last.version, last.edits = row.Entry.Version, row.Entry.Edits
		if last.content, err = edit.Apply(last.content, row.Edit); err != nil {
			return rope.Rope{}, err
		} else if err := last.check(path, row.Entry); err != nil {
			return rope.Rope{}, err
		}
	}
	b.keep(last, limit)
	return last.content, nil
}

// startFor returns the version from which to put a file together, and the rows of the edits since, newest first.
// That is kept, which may be zero, unless something on disk is much nearer.
func (r *Replica) startFor(s *shard, path string, file *pb.Entry, kept build) (start build, rows []*change, err error) {
	var checkpoint uint64
	if kept.version == 0 || file.Edits-kept.edits > checkpointGap(file.Size) {
		if checkpoint, err = r.lastCheckpoint(s, path, file); err != nil {
			return start, nil, err
		}
	}
	chain, err := r.editsOf(s, path, file, max(kept.version, checkpoint))
	first, whole := chain.first, chain.content
	switch {
	case err != nil || chain.folded:
	case first == nil: // a collection may have come between
		err = cmp.Or(s.covers(file.Version, file.Version), fmt.Errorf("%w: %q lacks one of its edits", ErrDamagedBody, path))
	case first.Version == kept.version:
		return kept, chain.rows, nil
	case first.Edits == 0:
		whole, err = r.readFile(s, path, first, 0, first.Size)
	default:
		var found bool
		if whole, found, err = r.readCheckpoint(s, path, checkpoint); err == nil && !found && checkpoint != 0 {
			return r.startFor(s, path, file, kept) // a fold has just taken its place
		}
	}
	start = build{first.GetVersion(), first.GetEdits(), rope.New(whole)}
	return start, chain.rows, cmp.Or(err, start.check(path, first))
}

// excerpt returns the part of a merged file that settles a key, or nil if there is none that a reply can hold.
func (r *Replica) excerpt(s *shard, path string, file *pb.Entry, key string) (*pb.Excerpt, error) {
	if file.Edits == 0 {
		return nil, nil
	}
	content, err := r.mergedContent(s, path, file, true)
	if err != nil {
		return nil, err
	}
	if excerpt := merge.ExcerptOf(content, key); len(excerpt.GetText()) <= storeapi.SmallFile {
		return excerpt, nil
	}
	return nil, nil
}

func checkpointsKey(shard uint32, path string) []byte {
	return appendText(tableKey(shard, tableCheckpoints), path)
}

// lastCheckpoint returns the version of the file's newest checkpoint since its base, or zero.
// A checkpoint's parts count from 1. Part 0 is empty, and is written last to say that they are all there.
func (r *Replica) lastCheckpoint(s *shard, path string, file *pb.Entry) (version uint64, err error) {
	lower, upper := appendNumber(checkpointsKey(s.number, path), ^file.Version), appendNumber(checkpointsKey(s.number, path), ^file.BaseVersion)
	err = r.scan(lower, upper, func(key, _ []byte) (bool, error) {
		if _, found, part := splitNameKey(key); part == 0 {
			version = found
		}
		return version == 0, nil
	})
	return version, err
}

func (r *Replica) readCheckpoint(s *shard, path string, version uint64) (content []byte, found bool, err error) {
	err = r.scanPrefix(binary.BigEndian.AppendUint64(checkpointsKey(s.number, path), ^version), nil, func(_, value []byte) (bool, error) {
		content, found = append(content, value...), true
		return true, nil
	})
	return content, found, err
}

// Checkpoint writes the checkpoints of merged files that have come due. Skipping it makes reads slower, never wrong.
func (r *Replica) Checkpoint() (err error) {
	r.merged.mutex.Lock()
	due := r.merged.due
	r.merged.due = nil
	r.merged.mutex.Unlock()
	for _, next := range due {
		version := next.file.Version
		failure := r.reading(keys.ShardOfPath(next.path, len(r.shards)), version, version, func(s *shard) error {
			return r.writeCheckpoint(s, next.path, next.file)
		})
		if !errors.Is(failure, storeapi.ErrCollected) {
			err = cmp.Or(err, failure)
		}
	}
	return err
}

func (r *Replica) writeCheckpoint(s *shard, path string, file *pb.Entry) error {
	began := s.at.Load()
	content, err := r.mergedContent(s, path, file, false)
	write := func(part int64, data []byte) error {
		r.writing.Lock()
		defer r.writing.Unlock()
		if !s.at.Load().sameTenure(began) {
			return ErrNotHeld
		} else if err := s.covers(file.Version, file.Version); err != nil {
			return err
		}
		batch := r.db.NewBatch()
		_ = batch.Set(nameKey(checkpointsKey(s.number, path), file.Version, uint64(part)), data, nil)
		return r.commit(batch)
	}
	for offset := int64(0); offset < content.Len() && err == nil; offset += storeapi.SmallFile {
		err = write(1+offset/storeapi.SmallFile, content.Slice(offset, min(storeapi.SmallFile, content.Len()-offset)))
	}
	if err != nil {
		return err
	}
	return write(0, nil)
}
