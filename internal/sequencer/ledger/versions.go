package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/branchyard/branchyard/internal/base/prefetch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// slotsPerLine is of the processor's cache. A lookup often runs on into the next line.
const slotsPerLine = 4

const bucketBits, mostAside, sampledSlots = 10, 256, 1 << 16

// A versionTable maps keys to the last position at which they changed, and forgets old positions.
//
// It is a hash table in a thousand buckets, each with open addressing and no pointers. A bucket that fills
// is rebuilt without what has been forgotten, so forgetting needs no pass of its own and no step is long.
// A copy shares the buckets, so each must be rebuilt before it is written again. To do that for all at once would
// stop commits, so a shared bucket first lists some writes aside, and no two neighbours list the same number.
type versionTable struct {
	buckets   [1 << bucketBits]bucket
	forgotten uint64
}

type bucket struct {
	slots  []slot // a power of two of them, or none
	aside  []slot // newer than slots, oldest first
	used   int32
	shared bool
}

type slot struct{ key, version uint64 }

// changedAfter returns the position at which a key changed, if that was after since, which must not be
// below what is forgotten. Otherwise it returns 0.
func (t *versionTable) changedAfter(key, since uint64) uint64 {
	hash := keys.Spread(key)
	b := &t.buckets[hash>>(64-bucketBits)]
	if version := b.get(hash, key); version > since {
		return version
	}
	return 0
}

func (b *bucket) get(hash, key uint64) uint64 {
	for _, s := range slices.Backward(b.aside) {
		if s.key == key {
			return s.version
		}
	}
	if len(b.slots) == 0 {
		return 0
	}
	return b.find(hash, key).version
}

// lines adds those at which lookups of the keys begin. A large table misses the cache on nearly every key.
func (t *versionTable) lines(lines prefetch.List, wanted ...uint64) prefetch.List {
	for _, key := range wanted {
		hash := keys.Spread(key)
		if slots := t.buckets[hash>>(64-bucketBits)].slots; len(slots) > 0 {
			home := hash & uint64(len(slots)-1)
			lines = prefetch.AddSlice(lines, firstFew(slots[home:], slotsPerLine))
		}
	}
	return lines
}

// loadAhead is called before wanted[next] is looked up, in a pass over them all. The first were loaded with their call.
func (t *versionTable) loadAhead(wanted []uint64, next int) {
	if next+keysAhead/2 < len(wanted) {
		var room [2]uintptr
		t.lines(room[:0], wanted[next+keysAhead/2]).Load()
	}
}

func (t *versionTable) set(key, version uint64) {
	hash := keys.Spread(key)
	number := int(hash >> (64 - bucketBits))
	b := &t.buckets[number]
	// A small bucket is as quickly rebuilt as searched.
	if b.shared && len(b.aside) < min(number%mostAside, len(b.slots)/8) {
		b.aside = append(b.aside, slot{key, version})
		return
	}
	if b.shared || int(b.used)*4 >= len(b.slots)*3 {
		t.rebuild(b)
	}
	b.put(hash, slot{key, version})
}

func (b *bucket) put(hash uint64, s slot) {
	at := b.find(hash, s.key)
	if at.version == 0 {
		b.used++
	}
	*at = s
}

// find returns the key's slot, or the empty one where it would go.
func (b *bucket) find(hash, key uint64) *slot {
	mask := uint64(len(b.slots) - 1)
	for i := hash; ; i++ {
		if s := &b.slots[i&mask]; s.key == key || s.version == 0 {
			return s
		}
	}
}

func (t *versionTable) rebuild(b *bucket) {
	kept := len(b.aside)
	for _, s := range b.slots {
		if s.version > t.forgotten {
			kept++
		}
	}
	next := bucket{slots: make([]slot, 1<<bits.Len(uint(2*kept+4)))}
	for _, s := range b.slots {
		if s.version > t.forgotten {
			next.put(keys.Spread(s.key), s)
		}
	}
	for _, s := range b.aside { // even one that is forgotten, since it may replace a greater position
		next.put(keys.Spread(s.key), s)
	}
	*b = next
}

// remembered counts the keys that are not forgotten: all of them in a small table, and otherwise by some of its buckets.
func (t *versionTable) remembered() int {
	count, buckets := 0, 0
	for looked := 0; buckets < len(t.buckets) && looked < sampledSlots; buckets++ {
		b := &t.buckets[buckets]
		if len(b.aside) > 0 {
			t.rebuild(b)
		}
		looked += len(b.slots)
		for _, s := range b.slots {
			if s.version > t.forgotten {
				count++
			}
		}
	}
	return count * len(t.buckets) / buckets
}

// frozen returns a copy that another goroutine may read.
func (t *versionTable) frozen() *versionTable {
	for i := range t.buckets {
		t.buckets[i].shared = true
	}
	frozen := *t
	return &frozen
}

// sorted returns what is remembered, in an order that depends on nothing else.
func (t *versionTable) sorted() []slot {
	all := make([]slot, 0, t.remembered()*9/8)
	for i := range t.buckets {
		if len(t.buckets[i].aside) > 0 {
			t.rebuild(&t.buckets[i])
		}
		for _, s := range t.buckets[i].slots {
			if s.version > t.forgotten {
				all = append(all, s)
			}
		}
	}
	slices.SortFunc(all, func(a, b slot) int { return cmp.Compare(a.key, b.key) })
	return all
}
