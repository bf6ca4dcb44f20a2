package ledger

import (
	"math"
	"slices"
)

// A keySet has the keys that were added more often than removed. It is written by one thread, and may then be read by any.
// In place of a version, its table has one more than a key's count.
type keySet struct{ table versionTable }

func (s *keySet) add(list []uint64) {
	for group := range slices.Chunk(list, keysAhead) {
		s.table.load(group)
		for _, key := range group {
			s.table.set(key, max(s.table.get(key), 1)+1)
		}
	}
}

func (s *keySet) remove(list []uint64) {
	for _, key := range list {
		s.table.set(key, s.table.get(key)-1)
	}
}

// find returns a number for each key that is 0 unless it is in the set, or nil if none is.
func (s *keySet) find(list []uint64) []uint64 { return s.table.changedAfter(1, list) }

// among returns those of some keys that are in the set.
func (s *keySet) among(list []uint64) (found []uint64) {
	for i, version := range s.find(list) {
		if version != 0 {
			found = append(found, list[i])
		}
	}
	return found
}

// A bulk is the keys of an import, which all changed at one version. If it has them as a set too, then a table can
// answer from that at once, and take the lists in later. Those may then have keys that the set lacks, which have not changed.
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
			if b.set != nil {
				group = b.set.among(group)
			}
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
