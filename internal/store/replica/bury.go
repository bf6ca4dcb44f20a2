package replica

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/workspace/delta"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Burying names that a peer has forgotten
//
// A rebuild merges a peer's rows in. If a name was deleted while the replica was away, and the peer has since forgotten
// it, the replica's old row would come back to life. Such a row is the name's newest at the peer's horizon, and yet the peer
// lacks it, which happens in no other way. The rebuild deletes the name's old rows too, but only at its end, in one batch
// with the position that rules out every read of them.

var errAppliedMeanwhile = fmt.Errorf("%w, and the shard has followed the log meanwhile", ErrOvertaken)

// A ghost is a row that may have outlived its name.
type ghost struct {
	group   []byte
	version uint64
}

// findGhosts looks at the keys that a page covers, once it has been added.
func (b *Rebuild) findGhosts(page *pb.CopyReply) error {
	s := b.shard
	if b.collected <= b.first.version {
		return nil
	} else if err := b.replica.settle(s); err != nil {
		return err
	}
	lower, upper := later(tableKey(s.number, tableNames), b.page), tableKey(s.number, tableNames+1)
	if len(page.NextPage) > 0 && bytes.Compare(page.NextPage, upper) < 0 {
		upper = page.NextPage
	}
	return b.replica.groups(s, lower, upper, b.collected, false, func(group []byte, entry *pb.Entry) bool {
		if !s.hasVersion(page.Keys, group, entry.Version) {
			b.ghosts = append(b.ghosts, ghost{bytes.Clone(group), entry.Version})
		}
		return true
	})
}

// hasVersion reports whether one of some sorted keys is of a name's row that takes effect at a version.
func (s *shard) hasVersion(keys [][]byte, group []byte, version uint64) bool {
	i, _ := slices.BinarySearchFunc(keys, nameKey(bytes.Clone(group), version, 0), bytes.Compare)
	for ; i < len(keys) && bytes.HasPrefix(keys[i], group); i++ {
		_, filed, serial := splitNameKey(keys[i])
		if from, visible := s.visibleFrom(filed, serial); visible && from == version {
			return true
		}
	}
	return false
}

// bury deletes a ghost with its name's older rows and their bodies, unless another page has brought a newer row.
func (b *Rebuild) bury(batch *pebble.Batch, g ghost) error {
	s, reached := b.shard, false
	return b.replica.scan(nameKey(bytes.Clone(g.group), b.collected, 0), successor(g.group), func(key, value []byte) (bool, error) {
		if _, filed, serial := splitNameKey(key); !reached {
			from, visible := s.visibleFrom(filed, serial)
			if !visible || from > b.collected {
				return true, nil
			} else if reached = from == g.version; !reached {
				return false, nil
			}
		}
		s.deleted.Add(uint64(len(key) + len(value)))
		if _ = batch.Delete(key, nil); isFoldRow(key) {
			return true, nil
		}
		row, err := parseChange(value, g.version)
		if err == nil {
			piecesOf(s.number, delta.Under(row.Entry).Body(), func(id pieceID) { _ = batch.Delete(id.key(tablePieces), nil) })
		}
		return true, err
	})
}

// arrive moves the shard to the rebuild's target.
func (b *Rebuild) arrive() (err error) {
	r, s := b.replica, b.shard
	batch := r.db.NewBatch()
	for i := 0; i < len(b.ghosts) && err == nil; i++ {
		err = b.bury(batch, b.ghosts[i])
	}
	s.deferred.settling.Lock() // or a settlement could put back an older position to be saved
	defer s.deferred.settling.Unlock()
	r.writing.Lock()
	defer r.writing.Unlock()
	at := s.at.Load()
	switch {
	case !at.sameTenure(b.began):
		err = ErrNotHeld
	case b.target.index <= at.index || b.collected > b.first.version && at.version != b.first.version:
		err = errAppliedMeanwhile
	}
	if err != nil {
		return r.commitUnless(err, batch)
	}
	reached := *b.target
	reached.collected, reached.tenure = max(at.collected, b.collected), at.tenure
	reached.horizon = max(reached.horizon, reached.collected)
	if err := b.commitWith(batch, at, &reached); err != nil {
		return err
	}
	s.receipts.forget()
	r.move(s, &reached, func() { s.forget(reached.version) })
	return nil
}

// commitWith writes the burials, if there are any, with the position that allows them.
func (b *Rebuild) commitWith(batch *pebble.Batch, at, reached *position) error {
	r, s := b.replica, b.shard
	if batch.Empty() {
		return batch.Close()
	}
	// Readers and peers look at the horizon again when they finish, so it must move before the rows go.
	closed, settled := *at, s.settled.Swap(reached)
	closed.horizon, closed.collected = reached.horizon, reached.collected
	r.move(s, &closed, nil)
	err := r.commit(batch)
	if err != nil {
		s.settled.Store(settled)
		r.move(s, at, nil)
	}
	return err
}
