package logfeed

import (
	"slices"
	"sync"
)

// Cut is Parse and Batch.Cut. It returns encoded as it is if the set holds every shard.
func (s Set) Cut(encoded []byte) ([]byte, error) { return (*Recent)(nil).Cut(s, 0, encoded) }

// Recent remembers the last committed batches that were parsed. Its zero value is ready, and it is safe for concurrent use.
type Recent struct {
	small [256]recentSlot
	large [8]recentSlot
}

type recentSlot struct {
	sync.Mutex
	index uint64
	batch *Batch
}

// These sizes of batch bound what Recent keeps alive.
const largestSmall, largestKept = 256 << 10, 8 << 20

// Cut is Set.Cut for the batch at an index of the log. A nil Recent remembers nothing.
func (r *Recent) Cut(set Set, index uint64, encoded []byte) ([]byte, error) {
	if !slices.Contains(set, false) {
		return encoded, nil
	}
	batch, err := r.parse(index, encoded, len(set))
	if err != nil {
		return nil, err
	}
	return batch.Cut(set), nil
}

func (r *Recent) parse(index uint64, encoded []byte, shards int) (*Batch, error) {
	if r == nil || len(encoded) > largestKept {
		return Parse(encoded, shards)
	}
	slot := &r.small[index%uint64(len(r.small))]
	if len(encoded) > largestSmall {
		slot = &r.large[index%uint64(len(r.large))]
	}
	slot.Lock()
	defer slot.Unlock()
	if slot.batch != nil && slot.index == index {
		return slot.batch, nil
	}
	batch, err := Parse(encoded, shards)
	if err == nil && index >= slot.index {
		slot.index, slot.batch = index, batch
	}
	return batch, err
}
