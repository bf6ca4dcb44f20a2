package ledger

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/branchyard/branchyard/internal/base/prefetch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// slotsPerLine is of the processor's cache. A lookup often runs on into the next line.
const slotsPerLine = 4

const bucketBits, sampledSlots = 10, 1 << 16

// A versionTable maps keys to the last position at which they changed, and forgets old positions. Any thread may
// read it without a lock. It is changed only by jobs, which run one at a time and in order, on whoever calls catchUp.
//
// It is a hash table in a thousand buckets, each with open addressing and no pointers. A bucket that fills is
// rebuilt without what has been forgotten, so forgetting needs no pass of its own and no step is long. The old
// bucket is left as it was, for readers that still have it.
type versionTable struct {
	buckets [1 << bucketBits]atomic.Pointer[[]slot] // each has a power of two of slots, or is nil
	// through counts the changes that are in the table. A reader that loads it first is sure to find them all.
	through atomic.Uint64
	// attached has changes that count in through, and that the buckets may lack.
	attached atomic.Pointer[[]*bulk]

	queueMutex sync.Mutex
	queue      []func()

	// Jobs hold writeMutex, which guards the rest.
	writeMutex sync.Mutex
	used       [1 << bucketBits]int32
	forgotten  uint64
	frozen     []*frozenTable
}

// A slot's key is written before its first version, and never again. An empty one has version 0.
type slot struct {
	key     uint64
	version atomic.Uint64
}

type entry struct{ key, version uint64 }

func (t *versionTable) enqueue(job func()) {
	t.queueMutex.Lock()
	defer t.queueMutex.Unlock()
	t.queue = append(t.queue, job)
}

// catchUp does every job that was queued before the call, and merges a little of each attached bulk.
func (t *versionTable) catchUp() {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	t.queueMutex.Lock()
	jobs := t.queue
	t.queue = nil
	t.queueMutex.Unlock()
	for _, job := range jobs {
		job()
	}
	t.merge()
}

func bucketOf(hash uint64) int { return int(hash >> (64 - bucketBits)) }

func (t *versionTable) slots(bucket int) []slot {
	if slots := t.buckets[bucket].Load(); slots != nil {
		return *slots
	}
	return nil
}

// get returns the position that the buckets have for a key, or 0.
func (t *versionTable) get(key uint64) uint64 {
	hash := keys.Spread(key)
	slots := t.slots(bucketOf(hash))
	if len(slots) == 0 {
		return 0
	}
	_, version := find(slots, hash, key)
	return version
}

// find returns the key's slot and version, or the empty slot where it would go.
func find(slots []slot, hash, key uint64) (*slot, uint64) {
	mask := uint64(len(slots) - 1)
	for i := hash; ; i++ {
		s := &slots[i&mask]
		version := s.version.Load()
		if version == 0 || s.key == key {
			return s, version
		}
	}
}

// lines adds those at which lookups of the keys begin. A large table misses the cache on nearly every key.
func (t *versionTable) lines(lines prefetch.List, wanted ...uint64) prefetch.List {
	for _, key := range wanted {
		hash := keys.Spread(key)
		if slots := t.slots(bucketOf(hash)); len(slots) > 0 {
			home := hash & uint64(len(slots)-1)
			lines = prefetch.AddSlice(lines, firstFew(slots[home:], slotsPerLine))
		}
	}
	return lines
}

// load begins to load what lookups of up to keysAhead keys need.
func (t *versionTable) load(wanted []uint64) {
	var room [2 * keysAhead]uintptr
	t.lines(room[:0], wanted...).Load()
}

// changedAfter returns the version of each key that changed after since, and 0 for the others. It returns nil if none did.
// A change that is forgotten may be left out.
func (t *versionTable) changedAfter(since uint64, wanted []uint64) (versions []uint64) {
	note := func(i int, version uint64) {
		if versions == nil {
			versions = make([]uint64, len(wanted))
		}
		versions[i] = max(versions[i], version)
	}
	for _, b := range t.attachedBulks() { // before the buckets, to which a bulk's keys move
		if b.version <= since {
			continue
		}
		for i, inSet := range b.set.find(wanted) {
			if inSet != 0 {
				note(i, b.version)
			}
		}
	}
	for i, key := range wanted {
		if i%keysAhead == 0 {
			t.load(firstFew(wanted[i:], keysAhead))
		}
		if version := t.get(key); version > since {
			note(i, version)
		}
	}
	return versions
}

// set is for jobs, and for a table that no other thread has yet.
func (t *versionTable) set(key, version uint64) {
	hash := keys.Spread(key)
	bucket := bucketOf(hash)
	slots := t.slots(bucket)
	if int(t.used[bucket])*4 >= len(slots)*3 {
		slots = t.rebuild(bucket)
	}
	s, previous := find(slots, hash, key)
	if previous == 0 {
		s.key = key
		t.used[bucket]++
	}
	for _, f := range t.frozen {
		if f.covers(previous) {
			f.overwritten = append(f.overwritten, entry{key, previous})
		}
	}
	s.version.Store(version)
}

func (t *versionTable) rebuild(bucket int) []slot {
	old := t.slots(bucket)
	kept := countAbove(old, t.forgotten)
	slots := make([]slot, 1<<bits.Len(uint(2*kept+4)))
	for i := range old {
		if version := old[i].version.Load(); version > t.forgotten {
			s, _ := find(slots, keys.Spread(old[i].key), old[i].key)
			s.key = old[i].key
			s.version.Store(version)
		}
	}
	t.used[bucket] = int32(kept)
	t.buckets[bucket].Store(&slots)
	return slots
}

func countAbove(slots []slot, version uint64) (count int) {
	for i := range slots {
		if slots[i].version.Load() > version {
			count++
		}
	}
	return count
}

// countAfter counts the keys that changed after a position: all of them in a small table, and otherwise by a sample.
func (t *versionTable) countAfter(position uint64) int {
	count, buckets := 0, 0
	for looked := 0; buckets < len(t.buckets) && looked < sampledSlots; buckets++ {
		slots := t.slots(buckets)
		looked += len(slots)
		count += countAbove(slots, position)
	}
	return count * len(t.buckets) / buckets
}

// A frozenTable is a table as it was at one position. It copies nothing: it shares the table's buckets, and until it
// has been read, the table tells it of each entry that it overwrites.
type frozenTable struct {
	table               *versionTable
	forgotten, position uint64

	// Guarded by the table's writeMutex.
	buckets     [1 << bucketBits][]slot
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
			f.buckets[i] = t.slots(i)
		}
		t.frozen = append(t.frozen, f)
	})
	return f
}

// sorted returns what was remembered, in an order that depends on nothing else. Any thread may call it, once.
func (f *frozenTable) sorted() []entry {
	t := f.table
	t.catchUp()
	all := make([]entry, 0, t.countAfter(f.forgotten)*9/8)
	for _, slots := range &f.buckets {
		for i := range slots {
			if version := slots[i].version.Load(); f.covers(version) {
				all = append(all, entry{slots[i].key, version})
			}
		}
	}
	t.writeMutex.Lock()
	t.frozen = slices.DeleteFunc(t.frozen, func(other *frozenTable) bool { return other == f })
	t.writeMutex.Unlock()
	all = append(all, f.overwritten...)
	slices.SortFunc(all, func(a, b entry) int { return cmp.Compare(a.key, b.key) })
	return slices.Compact(all)
}
