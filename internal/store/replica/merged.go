package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/branchyard/branchyard/internal/base/cache"
	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	minCheckpointGap = 256  // edits
	maxDue           = 1024 // files waiting for a checkpoint
)

// merged serves files that are a body with edits on top.
//
// Applying an edit writes one small row and touches no content. Content is put together only when
// somebody reads it, from the nearest earlier point: the file as it was last read, a checkpoint, or the
// body. A checkpoint is taken about once per edit per KiB of the file, so its cost for each edit is the
// same for any size of file.
type merged struct {
	mutex  sync.Mutex
	recent *cache.Cache[string, *builds]
	due    []editedFile
}

// builds holds the last versions of one file that were put together.
type builds struct {
	mutex sync.Mutex // held while building, so that concurrent readers share the work
	last  []build
	trail trail
}

type build struct {
	version uint64
	content rope.Rope
}

type editedFile struct {
	path string
	file *pb.Entry
}

func newMerged(capacity int64) merged { return merged{recent: cache.New[string, *builds](capacity)} }

func (m *merged) noteEdit(edited editedFile) {
	gap := max(minCheckpointGap, uint64(1)<<bits.Len64(edited.file.Size>>10))
	if edited.file.Edits%gap != 0 {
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
	m.recent.Put(path, b, int64(size+min(size, maxTrail))+64<<10)
	return b
}

// mergedContent returns the content of a file that has edits.
func (r *Replica) mergedContent(s *shard, path string, file *pb.Entry) (rope.Rope, error) {
	b := r.merged.buildsOf(path, file.Size)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var start build
	for _, known := range b.last {
		if known.version >= max(file.BaseVersion, start.version) && known.version <= file.Version {
			start = known
		}
	}
	if start.version == file.Version {
		return start.content, nil
	}
	if start.version == 0 {
		b.last = nil // These would share no memory with the new one.
	}
	content, err := r.assemble(s, path, file, start)
	if err != nil {
		return content, err
	}
	const keep = 8
	b.last = append(b.last[max(0, len(b.last)-keep+1):], build{file.Version, content})
	return content, nil
}

// assemble puts a file together from start, which may be zero, or from anything later on disk.
func (r *Replica) assemble(s *shard, path string, file *pb.Entry, start build) (rope.Rope, error) {
	checkpoint, err := r.lastCheckpoint(s, path, file)
	if err != nil {
		return rope.Rope{}, err
	}
	var edits []*pb.Edit
	var base *pb.Entry
	stop := max(start.version, checkpoint)
	err = r.changes(s, groupKey(s.number, pb.Space_PATHS, path, false), file.Version, func(row *change) bool {
		if row.Entry.Version <= stop {
			return false
		} else if row.Edit == nil {
			base = row.Entry
			return false
		}
		edits = append(edits, row.Edit)
		return true
	})
	content, whole := start.content, []byte(nil)
	if err == nil && base != nil {
		whole, err = r.readFile(s, path, base, 0, base.Size)
		content = rope.New(whole)
	} else if err == nil && checkpoint > start.version {
		whole, err = r.readCheckpoint(s, path, checkpoint)
		content = rope.New(whole)
	}
	for _, e := range slices.Backward(edits) {
		if err == nil {
			content, err = edit.Apply(content, e)
		}
	}
	if err == nil && uint64(content.Len()) != file.Size {
		err = fmt.Errorf("%w: the edits of %q make %d bytes, not %d", ErrDamagedBody, path, content.Len(), file.Size)
	}
	return content, err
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

func (r *Replica) readCheckpoint(s *shard, path string, version uint64) (content []byte, err error) {
	err = r.scanPrefix(binary.BigEndian.AppendUint64(checkpointsKey(s.number, path), ^version), nil, func(_, value []byte) (bool, error) {
		content = append(content, value...)
		return true, nil
	})
	return content, err
}

// Checkpoint writes the checkpoints of merged files that have come due. Skipping it makes reads slower, never wrong.
func (r *Replica) Checkpoint() (err error) {
	r.merged.mutex.Lock()
	due := r.merged.due
	r.merged.due = nil
	r.merged.mutex.Unlock()
	for _, next := range due {
		version := next.file.Version
		err = cmp.Or(err, r.reading(keys.ShardOfPath(next.path, len(r.shards)), version, version, func(s *shard) error {
			return r.writeCheckpoint(s, next.path, next.file)
		}))
	}
	return err
}

func (r *Replica) writeCheckpoint(s *shard, path string, file *pb.Entry) error {
	began := s.at.Load()
	content, err := r.mergedContent(s, path, file)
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
