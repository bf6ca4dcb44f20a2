package ledger

import (
	"math"
	"slices"
)

// A keySet is written by one thread, and may then be read by any.
type keySet struct{ table versionTable }

func (s *keySet) add(list []uint64) {
	for group := range slices.Chunk(list, keysAhead) {
		s.table.load(group)
		for _, key := range group {
			s.table.set(key, 1)
		}
	}
}

// among returns those of some keys that are in the set.
func (s *keySet) among(list []uint64) (found []uint64) {
	for i, version := range s.table.changedAfter(0, list) {
		if version != 0 {
			found = append(found, list[i])
		}
	}
	return found
}

// A bulk is the keys of an import, which all changed at one version. If it has them as a set too, then a table can
// answer from that at once, and take the lists in later.
type bulk struct {
	version uint64
	set     *keySet
	step    int        // how many keys one catchUp takes in, so that ordinary changes are not kept waiting
	lists   [][]uint64 // what the table has yet to take in; guarded by its writeMutex
}

func (t *versionTable) attachedBulks() []*bulk {
	if bulks := t.attached.Load(); bulks != nil {
		return *bulks
	}
	return nil
}

// attach is for jobs.
func (t *versionTable) attach(b *bulk) {
	if b.set == nil {
		t.takeIn(b, math.MaxInt)
		return
	}
	t.attached.Store(new(slices.Concat(t.attachedBulks(), []*bulk{b})))
}

// merge takes in a step of each attached bulk. It is for jobs.
func (t *versionTable) merge() {
	for _, b := range t.attachedBulks() {
		t.takeIn(b, b.step)
		if len(b.lists) == 0 { // only now, so that a reader who does not see the bulk finds its keys
			rest := slices.DeleteFunc(slices.Clone(t.attachedBulks()), func(other *bulk) bool { return other == b })
			t.attached.Store(&rest)
		}
	}
}

func (t *versionTable) takeIn(b *bulk, enough int) {
	for ; len(b.lists) > 0 && enough > 0; b.lists = b.lists[1:] {
		for group := range slices.Chunk(b.lists[0], keysAhead) {
			t.load(group)
			for _, key := range group {
				if t.get(key) < b.version {
					t.set(key, b.version)
				}
			}
		}
		enough -= len(b.lists[0])
	}
}
