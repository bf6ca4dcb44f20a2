package reservation

import (
	"github.com/branchyard/branchyard/internal/base/prefetch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

const (
	fewestSlots = 64
	// spareLocks bounds those that are kept for the next keys, and keysAhead those that are loaded ahead at once.
	spareLocks, keysAhead = 1024, 512
)

// A lockMap finds the lock of a key, by open addressing. A large cluster has far more locks than the processor's cache holds.
// A Go map would wait for memory four times on the way to each, where here both steps can be loaded ahead.
type lockMap struct {
	slots []lockSlot // a power of two of them, half full at most
	count int
	spare []*lock
	lines prefetch.List
}

type lockSlot struct {
	key  keys.Key
	lock *lock
}

func (m *lockMap) home(key keys.Key) int { return int(keys.Spread(key) & uint64(len(m.slots)-1)) }

// find returns the place of a key, or the empty one where it would go.
func (m *lockMap) find(key keys.Key) int {
	i := m.home(key)
	for m.slots[i].lock != nil && m.slots[i].key != key {
		i = (i + 1) & (len(m.slots) - 1)
	}
	return i
}

func (m *lockMap) get(key keys.Key) *lock { return m.slots[m.find(key)].lock }

// make is get, but adds an empty lock if there is none.
func (m *lockMap) make(key keys.Key) *lock {
	slot := &m.slots[m.find(key)]
	if slot.lock != nil {
		return slot.lock
	}
	var l *lock
	if last := len(m.spare) - 1; last >= 0 {
		l, m.spare = m.spare[last], m.spare[:last]
	} else {
		l = &lock{}
	}
	*l = lock{}
	l.readers, *slot = l.oneReader[:0], lockSlot{key, l}
	if m.count++; 2*m.count > len(m.slots) {
		m.resize(2 * len(m.slots))
	}
	return l
}

// remove takes out a key that has a lock, which nobody may use afterwards. Later keys that belong before the gap move up.
func (m *lockMap) remove(key keys.Key) {
	gap, mask := m.find(key), len(m.slots)-1
	if len(m.spare) < spareLocks {
		m.spare = append(m.spare, m.slots[gap].lock)
	}
	for i := (gap + 1) & mask; m.slots[i].lock != nil; i = (i + 1) & mask {
		if (i-m.home(m.slots[i].key))&mask >= (i-gap)&mask {
			m.slots[gap], gap = m.slots[i], i
		}
	}
	m.slots[gap] = lockSlot{}
	if m.count--; len(m.slots) > fewestSlots && 16*m.count < len(m.slots) {
		m.resize(len(m.slots) / 2)
	}
}

func (m *lockMap) resize(slots int) {
	old := m.slots
	m.slots = make([]lockSlot, slots)
	for _, slot := range old {
		if slot.lock != nil {
			m.slots[m.find(slot.key)] = slot
		}
	}
}

// load asks for the locks of some keys, so that a pass over them waits for memory twice and not twice for each.
func (m *lockMap) load(wanted []keys.Key) {
	wanted = wanted[:min(len(wanted), keysAhead)]
	m.lines = m.homes(m.lines[:0], wanted)
	m.lines.Load()
	m.lines = m.found(m.lines[:0], wanted)
	m.lines.Load()
}

func (m *lockMap) found(lines prefetch.List, wanted []keys.Key) prefetch.List {
	for _, key := range wanted {
		lines = prefetch.Add(lines, m.get(key))
	}
	return lines
}

func (m *lockMap) homes(lines prefetch.List, wanted []keys.Key) prefetch.List {
	for _, key := range wanted {
		lines = prefetch.Add(lines, &m.slots[m.home(key)])
	}
	return lines
}

// Keys returns every key that is held, and some that are only waited for, in no order.
func (t *Table) Keys() []keys.Key {
	all := make([]keys.Key, 0, t.locks.count)
	for _, slot := range t.locks.slots {
		if slot.lock != nil {
			all = append(all, slot.key)
		}
	}
	return all
}

// Lines adds those at which the table looks for some keys.
func (t *Table) Lines(lines prefetch.List, wanted []keys.Key) prefetch.List {
	return t.locks.homes(lines, wanted)
}

// LockLines reads those, and adds the lines of the locks that it finds.
func (t *Table) LockLines(lines prefetch.List, wanted []keys.Key) prefetch.List {
	return t.locks.found(lines, wanted)
}

// Lines adds those that say whom the owner waits for.
func (o *Owner) Lines(lines prefetch.List) prefetch.List {
	if o == nil {
		return lines
	}
	return prefetch.Add(lines, o.wait)
}
