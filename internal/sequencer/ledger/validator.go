package ledger

import (
	"math/bits"
	"slices"

	"github.com/branchyard/branchyard/internal/base/prefetch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// keptRecent changes are 50 ms' worth at 40,000 commits a second.
	keptRecent = 1 << 14
	chainBits  = 14
)

// A validator says which keys have changed since a position. Its answers are exact, however far its table lags.
//
// The table is too large for the processor's cache, so other threads write it and do most of the reading. The
// validator numbers the changes from 1, and keeps the latest in a ring, with hash chains through them, newest first.
// Whoever looked a key up in a table that had the first n changes needs only the ring's changes after n.
//
// One thread at a time may use a validator.
type validator struct {
	table     *versionTable
	forgotten uint64 // no question may be about an earlier position

	kept       uint64                 // how many changes the ring should keep after the table has them
	count      uint64                 // of changes
	ring       []change               // a power of two of them, by number
	chains     [1 << chainBits]uint32 // the number of the newest change in each, cut to 32 bits
	dropped    uint64                 // no change up to this number is in the ring, whatever its size
	limit      uint64                 // changes up to this number overwrite none that the table lacks
	handedOver uint64                 // the table has a job for changes up to this number

	watches []*watch
}

type change struct {
	entry
	previous uint32 // in its chain
}

func newValidator() *validator { return &validator{table: &versionTable{}, kept: keptRecent} }

func chainOf(key uint64) uint64 { return keys.Spread(key) % (1 << chainBits) }

// add notes that keys changed at a position, which is no earlier than any before.
func (v *validator) add(position uint64, changed ...uint64) {
	for _, w := range v.watches {
		w.note(position, changed)
	}
	if end := v.count + uint64(len(changed)); end > v.limit {
		v.makeRoom(end)
	}
	ring, count := v.ring, v.count
	for _, key := range changed {
		chain := &v.chains[chainOf(key)]
		count++
		ring[count&uint64(len(ring)-1)] = change{entry{key, position}, *chain}
		*chain = uint32(count)
	}
	v.count = count
}

// makeRoom lets changes up to a number be added. The ring starts small, and is large only while the table lags.
func (v *validator) makeRoom(end uint64) {
	through := v.table.through.Load()
	size := 1 << bits.Len64(max(end-through, min(end, v.kept-1)))
	if size > len(v.ring) || size <= len(v.ring)/4 {
		ring := make([]change, size) // jobs keep the old one
		kept := min(uint64(size), uint64(len(v.ring)), v.count-v.dropped)
		v.dropped = v.count - kept
		for number := v.dropped + 1; number <= v.count; number++ {
			ring[number%uint64(size)] = v.ring[number%uint64(len(v.ring))]
		}
		v.ring = ring
	}
	v.limit = through + uint64(len(v.ring))
}

// hasAfter reports whether the ring has every change after the first so many.
func (v *validator) hasAfter(through uint64) bool {
	return through >= v.dropped && v.count-through <= uint64(len(v.ring))
}

// recent returns the position of a key's last change, if that is not among the first so many, and otherwise 0.
func (v *validator) recent(key, through uint64) uint64 {
	// A link that is 2^32 changes old may lead into another chain. That lacks the key, and only costs time.
	count, window := uint32(v.count), uint32(v.count-through)
	for age := count - v.chains[chainOf(key)]; age < window; {
		c := &v.ring[(v.count-uint64(age))&uint64(len(v.ring)-1)]
		if c.key == key {
			return c.version
		}
		if count-c.previous <= age {
			break
		}
		age = count - c.previous
	}
	return 0
}

// line adds the one at which recent and add begin for a key.
func (v *validator) line(lines prefetch.List, key uint64) prefetch.List {
	return prefetch.Add(lines, &v.chains[chainOf(key)])
}

// A question asks which of some keys changed after a position. Any thread may look them up ahead of time.
type question struct {
	keys  []keys.Key
	since uint64

	// The last lookup was in this table, which had the first so many changes. Its result is changedAfter's.
	table   *versionTable
	through uint64
	found   []uint64
}

// lookUp must be given a count of changes that was loaded from the table before the call.
func (q *question) lookUp(table *versionTable, through uint64) {
	q.table, q.through, q.found = table, through, table.changedAfter(q.since, q.keys)
}

// canFinish reports whether a question has been looked up in this validator's table, and lately enough.
func (v *validator) canFinish(q *question) bool { return q.table == v.table && v.hasAfter(q.through) }

// appendStale adds the keys that changed. If the question is too old to judge, all of them count.
func (v *validator) appendStale(stale []*pb.Stale, q *question) []*pb.Stale {
	// This test also covers whatever the table forgot before or during an earlier lookup.
	if q.since < v.forgotten {
		stale = slices.Grow(stale, len(q.keys))
		for _, key := range q.keys {
			stale = append(stale, &pb.Stale{Key: key})
		}
		return stale
	}
	if !v.canFinish(q) {
		q.lookUp(v.table, v.table.through.Load())
	}
	for i, key := range q.keys {
		version := v.recent(key, q.through)
		if version == 0 && q.found != nil {
			version = q.found[i]
		}
		if version > q.since {
			stale = append(stale, &pb.Stale{Key: key, Version: version})
		}
	}
	return stale
}

// backlog counts the changes that the table lacks.
func (v *validator) backlog() int { return int(v.count - v.table.through.Load()) }

// handOver gives the table a job for the changes so far.
func (v *validator) handOver() {
	table, ring, from, to, forgotten := v.table, v.ring, v.handedOver, v.count, v.forgotten
	if from == to {
		return
	}
	v.handedOver = to
	table.enqueue(func() {
		table.forgotten = forgotten
		mask := uint64(len(ring) - 1)
		for ; from < to; from += keysAhead {
			var room [keysAhead]uint64
			group := room[:min(to-from, keysAhead)]
			for i := range group {
				group[i] = ring[(from+1+uint64(i))&mask].key
			}
			table.load(group)
			for i, key := range group {
				table.set(key, ring[(from+1+uint64(i))&mask].version)
			}
		}
		table.through.Store(to) // last, so that whoever sees it finds the keys
	})
}

// addBulk is add for any number of keys. Many bypass the ring, which voids earlier lookups and watches.
func (v *validator) addBulk(b *bulk) {
	count := 0
	for _, list := range b.lists {
		count += len(list)
	}
	if b.set == nil && count <= keptRecent {
		v.add(b.version, slices.Concat(b.lists...)...)
		return
	}
	for _, w := range v.watches {
		w.missed = true
	}
	v.handOver()
	v.count++
	v.dropped, v.handedOver = v.count, v.count
	table, through := v.table, v.count
	table.enqueue(func() {
		table.attach(b)
		table.through.Store(through)
	})
	table.catchUp()
}

// A watch notes the first change to any of its keys.
type watch struct {
	keys   keySet
	stale  []*pb.Stale
	missed bool // there was a change that it could not be told of
}

func (v *validator) watch() *watch {
	w := &watch{}
	v.watches = append(v.watches, w)
	return w
}

func (v *validator) unwatch(w *watch) {
	v.watches = slices.DeleteFunc(v.watches, func(other *watch) bool { return other == w })
}

func (w *watch) note(position uint64, changed []uint64) {
	if len(w.stale) > 0 {
		return
	}
	for _, key := range distinct(w.keys.among(changed)) {
		w.stale = append(w.stale, &pb.Stale{Key: key, Version: position})
	}
}

// remembered counts the keys in the table that are not forgotten, by a sample if there are many.
func (v *validator) remembered() int { return v.table.countAfter(v.forgotten) }

// freeze captures the changes so far, which must be all those up to a position.
func (v *validator) freeze(position uint64) *frozenTable {
	v.handOver()
	return v.table.freeze(v.forgotten, position)
}
