package reservation

import (
	"github.com/branchyard/branchyard/internal/base/prefetch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// A filter says quickly that a key has no lock. It fits the processor's cache, where the locks of a large cluster do not.
type filter struct {
	bits  [1 << 15]uint64
	added int
}

func (f *filter) mayHave(key keys.Key) bool {
	return f.bits[key>>6%uint64(len(f.bits))]&(1<<(key%64)) != 0
}

// add takes the key of a new lock. Once most of what it was given is gone, it starts again from the locks.
func (f *filter) add(key keys.Key, locks map[keys.Key]*lock) {
	set := func(key keys.Key) { f.bits[key>>6%uint64(len(f.bits))] |= 1 << (key % 64) }
	if f.added++; f.added > 2*len(locks)+len(f.bits) {
		*f = filter{added: len(locks)}
		for key := range locks {
			set(key)
		}
	}
	set(key)
}

// Lines adds those that Touches reads first.
func (t *Table) Lines(lines prefetch.List, changed []keys.Key) prefetch.List {
	for _, key := range changed {
		lines = prefetch.Add(lines, &t.filter.bits[key>>6%uint64(len(t.filter.bits))])
	}
	return lines
}
