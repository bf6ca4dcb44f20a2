package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// Deferred rows
//
// A commit's paths, pieces and receipt land at random places among the rows, and putting one in Pebble's
// memtable walks a skiplist that misses the processor's cache at every step. Hardly any of them is read in its
// first seconds, since lookups come from the cache. So these three kinds are only appended to a list, and a
// shard settles now and then: it sorts the list and gives it to Pebble in order, at a quarter of the cost.
//
// Nothing reads the list. A reader first reveals what it is about to read, which moves the rows of that
// directory, piece or run to Pebble at once; a pass over a whole table settles the shard. Either is harmless,
// because a row may be stored ahead of its shard's position. The position that is saved with the rows is the
// one at which the shard last settled, so a crash loses only what the log will supply again.

const (
	// chains is how many ways a list is split for revealing. What shares a chain is revealed together.
	chains = 1 << 14
	// settleRows is how many rows go to Pebble under one hold of the lock.
	settleRows = 256
	// overdue is how many times its limit a list may reach before Apply stops to settle it.
	overdue = 4
)

// deferred holds one shard's rows that Pebble does not have yet.
type deferred struct {
	settling sync.Mutex // held throughout a settlement; taken before Replica.writing

	mutex      sync.Mutex // held while rows move, so that none is in neither place; taken after Replica.writing
	young, old *rowList   // either may be nil; there is an old one during a settlement, and after one has failed
	size       atomic.Int64
}

// A rowList is rows in the order in which they were added.
type rowList struct {
	data   []byte
	rows   []listedRow
	heads  []uint32   // for each chain, the number of its last row, counting from 1
	linked int        // how many rows are in their chains
	order  []sortable // the rows, while they are settled
}

// spareLists keeps the memory of lists that were settled.
var spareLists = sync.Pool{New: func() any { return &rowList{heads: make([]uint32, chains)} }}

type listedRow struct {
	start, keyEnd, end uint32
	previous           uint32 // in its chain
	moved              bool
}

// A sortable stands for a row, with enough of its key to decide most comparisons.
type sortable struct {
	high, low uint64
	row       uint32
}

func (l *rowList) key(row *listedRow) []byte { return l.data[row.start:row.keyEnd] }

// add returns the room for a row's value.
func (l *rowList) add(key []byte, valueSize int) []byte {
	start, keyEnd := len(l.data), len(l.data)+len(key)
	l.data = slices.Grow(append(l.data, key...), valueSize)[:keyEnd+valueSize]
	l.rows = append(l.rows, listedRow{start: uint32(start), keyEnd: uint32(keyEnd), end: uint32(len(l.data))})
	return l.data[keyEnd:]
}

func (l *rowList) addMessage(key []byte, m message) {
	_, _ = m.MarshalToSizedBufferVT(l.add(key, m.SizeVT()))
}

func (l *rowList) reset() {
	l.data, l.rows, l.linked = l.data[:0], l.rows[:0], 0
	clear(l.heads)
}

// chainOf takes a key, or a prefix that has all of a path's directory.
func chainOf(key []byte) uint64 {
	if key[tablePrefix-1] == tableNames {
		key = key[:tablePrefix+1+bytes.IndexByte(key[tablePrefix+1:], 0)]
	}
	return xxhash.Sum64(key) % chains
}

// link brings the chains up to date. That is left to readers, since it is far quicker for many rows at once.
func (l *rowList) link() {
	for ; l.linked < len(l.rows); l.linked++ {
		row := &l.rows[l.linked]
		head := &l.heads[chainOf(l.key(row))]
		row.previous, *head = *head, uint32(l.linked+1)
	}
}

// doubled makes room for more items. Append adds only a quarter, and would leave four times a list as garbage.
func doubled[T any](items []T, more int) []T {
	if len(items)+more <= cap(items) {
		return items
	}
	return append(make([]T, 0, 2*(len(items)+more)), items...)
}

// take copies a batch's rows here.
func (d *deferred) take(batch *rowList) {
	if len(batch.rows) == 0 {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.young == nil {
		d.young = spareLists.Get().(*rowList)
	}
	l := d.young
	l.data, l.rows = doubled(l.data, len(batch.data)), doubled(l.rows, len(batch.rows))
	shift := uint32(len(l.data))
	for _, row := range batch.rows {
		l.rows = append(l.rows, listedRow{start: row.start + shift, keyEnd: row.keyEnd + shift, end: row.end + shift})
	}
	l.data = append(l.data, batch.data...)
	d.size.Store(int64(len(l.data)))
}

// discard needs settling.
func (d *deferred) discard() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.young, d.old = nil, nil
	d.size.Store(0)
}

// move gives Pebble those of some rows that it has not had. It needs the mutex.
func (l *rowList) move(db *pebble.DB, order []sortable) error {
	batch := db.NewBatch()
	defer batch.Close()
	for _, next := range order {
		if row := &l.rows[next.row]; !row.moved {
			_ = batch.Set(l.key(row), l.data[row.keyEnd:row.end], nil)
		}
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	for _, next := range order {
		l.rows[next.row].moved = true
	}
	return nil
}

// reveal makes sure that Pebble has a piece's row, a receipt's, or every row of a path's directory.
func (r *Replica) reveal(key []byte) error {
	d, chain := &r.shards[binary.BigEndian.Uint16(key)].deferred, chainOf(key)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, l := range []*rowList{d.old, d.young} {
		if l == nil {
			continue
		} else if l.link(); l.heads[chain] == 0 {
			continue
		}
		var order []sortable
		for number := l.heads[chain]; number != 0; number = l.rows[number-1].previous {
			order = append(order, sortable{row: number - 1})
		}
		slices.Reverse(order) // Of two rows with one key, the later must win.
		if err := l.move(r.db, order); err != nil {
			return err
		}
		l.heads[chain] = 0
	}
	return nil
}

// settle gives Pebble every row of a shard up to its position, which may be saved from then on.
func (r *Replica) settle(s *shard) error {
	d := &s.deferred
	d.settling.Lock()
	defer d.settling.Unlock()
	if err := d.drain(r.db); err != nil {
		return err
	}
	at := s.at.Load() // It is stored after its rows are added.
	d.mutex.Lock()
	d.young, d.old = nil, d.young
	d.size.Store(0)
	d.mutex.Unlock()
	if err := d.drain(r.db); err != nil {
		return err
	}
	s.settled.Store(at)
	return nil
}

// drain empties the old list. Its keys do not change meanwhile, so sorting them needs no lock.
func (d *deferred) drain(db *pebble.DB) error {
	l := d.old
	if l == nil {
		return nil
	}
	l.order = doubled(l.order[:0], len(l.rows))
	for i := range l.rows {
		var start [16]byte
		copy(start[:], l.key(&l.rows[i])[tablePrefix-1:])
		l.order = append(l.order, sortable{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:]), uint32(i)})
	}
	slices.SortFunc(l.order, func(a, b sortable) int {
		if a.high != b.high {
			return cmp.Compare(a.high, b.high)
		} else if a.low != b.low {
			return cmp.Compare(a.low, b.low)
		}
		return cmp.Or(bytes.Compare(l.key(&l.rows[a.row]), l.key(&l.rows[b.row])), cmp.Compare(a.row, b.row))
	})
	for order := range slices.Chunk(l.order, settleRows) {
		d.mutex.Lock()
		err := l.move(db, order)
		d.mutex.Unlock()
		if err != nil {
			return err
		}
	}
	d.mutex.Lock()
	d.old = nil
	d.mutex.Unlock()
	l.reset()
	spareLists.Put(l)
	return nil
}

// Settle writes out the rows of shards that have deferred enough of them. If nobody calls it, Apply does that later.
func (r *Replica) Settle() error { return r.settlePast(r.deferLimit) }

func (r *Replica) settlePast(size int64) error {
	for _, s := range r.shards {
		if s.deferred.size.Load() >= size {
			if err := r.settle(s); err != nil {
				return err
			}
		}
	}
	return nil
}
