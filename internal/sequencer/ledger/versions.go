package ledger

import (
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
	buckets [1 << bucketBits]atomic.Pointer[[]slot] // nil until one has a key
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

// homeOf returns where the search for a hash begins.
func homeOf(slots []slot, hash uint64) int {
	return int(uint64(uint32(hash)) * uint64(len(slots)) >> 32)
}

// bucketSize returns how many slots a bucket gets for some keys. Buckets gain keys at the same rate, so with equal
// sizes all would fill at once. Each therefore doubles from a size of its own, and rebuilds are spread evenly.
func bucketSize(bucket, keys int) int {
	scaled := 1<<bucketBits + bucket
	for scaled>>bucketBits < 2*keys+4 {
		scaled *= 2
	}
	return scaled >> bucketBits
}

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
	for i := homeOf(slots, hash); ; i++ {
		if i == len(slots) {
			i = 0
		}
		s := &slots[i]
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
			lines = prefetch.AddSlice(lines, firstFew(slots[homeOf(slots, hash):], slotsPerLine))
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
		f.noteOverwrite(bucket, slots, entry{key, previous})
	}
	s.version.Store(version)
}

func (t *versionTable) rebuild(bucket int) []slot {
	old := t.slots(bucket)
	kept := countAbove(old, t.forgotten)
	slots := make([]slot, bucketSize(bucket, kept))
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
