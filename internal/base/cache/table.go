package cache

import (
	"math/bits"
	"runtime"
)

const (
	// maxUses is how many visits of the hand an item can outlast without being used again.
	maxUses = 3
	// The hand visits slots in runs of this length. It is also the size of the smallest table.
	handRun = 8
)

// A Table is a cache for the hundreds of thousands of items that are looked up many at a time, by hashes
// that the caller makes. Of two items with one hash it holds the last that was put.
//
// At that size nearly every lookup misses the processor's cache, and Go's map misses it three times in a
// row. Here an item is one slot of an array, and Touch lets the misses of a whole batch overlap. Room is
// made as a clock does: a hand goes round, takes a use from each item, and evicts those that have none. It
// jumps about, because sweeping in order would crowd the items together in front of it.
//
// It is not safe for concurrent use.
type Table[V any] struct {
	slots            []slot[V] // probed linearly; a power of two, and at most three quarters are taken
	multiplier       uint64
	shift            int
	count, hand      int
	weight, capacity int64
	evicted          func(V)
}

type slot[V any] struct {
	hash   uint64
	weight uint32 // zero in a free slot
	uses   uint32
	value  V
}

// NewTable returns an empty table, which passes its capacity by one item at most. Whoever chooses the
// hashes cannot make them collide without knowing the seed. Evicted may be nil.
func NewTable[V any](capacity int64, seed uint64, evicted func(V)) *Table[V] {
	t := &Table[V]{capacity: capacity, multiplier: (seed ^ 0x9e3779b97f4a7c15) | 1, evicted: evicted}
	t.Clear()
	return t
}

// SetCapacity takes effect at the next Put.
func (t *Table[V]) SetCapacity(capacity int64) { t.capacity = capacity }

// Resize is SetCapacity, but takes effect at once.
func (t *Table[V]) Resize(capacity int64) {
	for t.capacity = capacity; t.count > 0 && t.weight > capacity; {
		t.evict()
	}
}

// Clear forgets everything.
func (t *Table[V]) Clear() {
	t.slots, t.count, t.weight = nil, 0, 0
	t.resize(handRun)
}

func (t *Table[V]) resize(size int) {
	old := t.slots
	t.slots, t.shift, t.hand = make([]slot[V], size), 64-bits.TrailingZeros(uint(size)), 0
	for _, s := range old {
		if s.weight != 0 {
			t.slots[t.find(s.hash)] = s
		}
	}
}

func (t *Table[V]) home(hash uint64) int { return int(hash * t.multiplier >> t.shift) }

// find returns the slot that has a hash, or else the free one that would take it.
func (t *Table[V]) find(hash uint64) int {
	i := t.home(hash)
	for t.slots[i].weight != 0 && t.slots[i].hash != hash {
		i = (i + 1) & (len(t.slots) - 1)
	}
	return i
}

// Touch starts to bring a hash's slot into the processor's cache. Touch a whole batch, and then use it.
func (t *Table[V]) Touch(hash uint64) { Touch(t.slots[t.home(hash)].hash) }

// Touch makes the processor load a value that is not needed yet. It goes on meanwhile.
func Touch(value uint64) { runtime.KeepAlive(value) }

// Get returns the value for a hash, and counts as a use of it.
func (t *Table[V]) Get(hash uint64) (V, bool) {
	s := &t.slots[t.find(hash)]
	if s.weight != 0 && s.uses < maxUses {
		s.uses++
	}
	return s.value, s.weight != 0
}

// Put sets the value for a hash. Its weight must be positive.
func (t *Table[V]) Put(hash uint64, value V, weight uint32) {
	i := t.find(hash)
	for t.count > 0 && t.weight+int64(weight)-int64(t.slots[i].weight) > t.capacity {
		t.evict()
		i = t.find(hash)
	}
	s := &t.slots[i]
	if s.weight == 0 {
		t.count++
	}
	t.weight += int64(weight) - int64(s.weight)
	s.hash, s.value, s.weight = hash, value, weight
	if t.count > len(t.slots)/4*3 {
		t.resize(2 * len(t.slots))
	}
}

// evict moves the hand on until it has removed one item.
func (t *Table[V]) evict() {
	for {
		i := t.hand
		if t.hand++; t.hand%handRun == 0 {
			// An odd number of runs reaches every run before it comes back.
			runs := len(t.slots) / handRun
			t.hand = (t.hand + (runs*618/1000&^1)*handRun) & (len(t.slots) - 1)
		}
		switch s := &t.slots[i]; {
		case s.weight == 0:
		case s.uses > 0:
			s.uses--
		default:
			if t.evicted != nil {
				t.evicted(s.value)
			}
			t.free(i)
			return
		}
	}
}

// Delete forgets a hash.
func (t *Table[V]) Delete(hash uint64) {
	if i := t.find(hash); t.slots[i].weight != 0 {
		t.free(i)
	}
}

// free empties a slot, and closes the gap for the items that were placed past it.
func (t *Table[V]) free(gap int) {
	t.count, t.weight = t.count-1, t.weight-int64(t.slots[gap].weight)
	mask := len(t.slots) - 1
	for i := (gap + 1) & mask; t.slots[i].weight != 0; i = (i + 1) & mask {
		if (i-t.home(t.slots[i].hash))&mask >= (i-gap)&mask {
			t.slots[gap], gap = t.slots[i], i
		}
	}
	t.slots[gap] = slot[V]{}
}

// Crowded reports whether the table is about to make room by evicting, or does so already.
func (t *Table[V]) Crowded() bool { return t.weight > t.capacity/16*15 }
