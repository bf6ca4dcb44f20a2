package ledger

import (
	"math/rand/v2"
	"slices"
)

// A frozenTable is a versionTable as it was at one position. It copies nothing: it shares the table's buckets, and
// until one has been read, the table tells it of each entry that it overwrites there.
type frozenTable struct {
	table               *versionTable
	forgotten, position uint64

	buckets [1 << bucketBits]frozenBucket // guarded by the table's writeMutex
}

type frozenBucket struct {
	slots       []slot
	overwritten []entry
}

func (f *frozenTable) covers(version uint64) bool {
	return version > f.forgotten && version <= f.position
}

// freeze takes effect after the jobs that are queued. Later ones must set only later positions.
func (t *versionTable) freeze(forgotten, position uint64) *frozenTable {
	f := &frozenTable{table: t, forgotten: forgotten, position: position}
	t.enqueue(func() {
		for len(t.attachedBulks()) > 0 {
			t.merge()
		}
		for i := range f.buckets {
			f.buckets[i].slots = t.slots(i)
		}
		t.frozen = append(t.frozen, f)
	})
	return f
}

// noteOverwrite ignores a bucket that has been rebuilt, since its old slots no longer change.
func (f *frozenTable) noteOverwrite(bucket int, slots []slot, old entry) {
	b := &f.buckets[bucket]
	if f.covers(old.version) && len(b.slots) > 0 && &b.slots[0] == &slots[0] {
		b.overwritten = append(b.overwritten, old)
	}
}

// appendBucket appends each of a bucket's entries once.
func (f *frozenTable) appendBucket(entries []entry, bucket int) []entry {
	f.table.writeMutex.Lock()
	defer f.table.writeMutex.Unlock()
	b := &f.buckets[bucket]
	for i := range b.slots {
		if version := b.slots[i].version.Load(); f.covers(version) {
			entries = append(entries, entry{b.slots[i].key, version})
		}
	}
	return append(entries, b.overwritten...)
}

// count returns how many entries all will yield. Any thread may call it, before that.
func (f *frozenTable) count() (count int) {
	f.table.catchUp()
	var entries []entry
	for bucket := range f.buckets {
		entries = f.appendBucket(entries[:0], bucket)
		count += len(entries)
	}
	return count
}

// all yields what was remembered, in no order, with memory for one bucket. Any thread may call it, once.
func (f *frozenTable) all(yield func(entry) bool) {
	f.table.catchUp()
	defer f.release()
	var entries []entry
	random := rand.New(rand.NewPCG(0, 0))
	for bucket := range f.buckets {
		entries = f.appendBucket(entries[:0], bucket)
		// In the order of their slots, they would crowd one end of a table that grows as it reads them.
		random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		for _, e := range entries {
			if !yield(e) {
				return
			}
		}
	}
}

func (f *frozenTable) release() {
	t := f.table
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	t.frozen = slices.DeleteFunc(t.frozen, func(other *frozenTable) bool { return other == f })
}
