package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/delta"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The current state first
//
// A shard that starts empty, and whose peer has a long history, is copied in two passes. The first takes what a read of
// the peer's version or a later one needs, and every receipt. The shard then follows the log and serves those reads.
// The second pass, a Backfill, takes the rest.
//
// Between them the shard is partial: position.wholeFrom is the version of the first pass. The invariant is that nobody
// takes a partial shard for a whole one. It refuses reads of older versions and whole copies, collects and indexes
// nothing, and reports no durable index, so the leader neither trims the log nor ends a move on its account.

// longHistory is the default of Options.LongHistory.
const longHistory = 64 * keys.HistoryBlock

// ErrPartial means that the replica has yet to copy its older history.
var ErrPartial = errors.New("this replica is still copying its older history")

// IsPartial reports whether a shard awaits a Backfill.
func (r *Replica) IsPartial(number uint32) bool { return r.shards[number].at.Load().partialBelow() > 0 }

// partialBelow is wholeFrom, or zero for a nil position.
func (p *position) partialBelow() uint64 {
	if p == nil {
		return 0
	}
	return p.wholeFrom
}

// durableIndex is what a shard reports once this position is synced.
func (p *position) durableIndex() uint64 {
	if p.wholeFrom > 0 {
		return 0
	}
	return p.index
}

// hasNoNames reports whether a shard may be copied in two passes. Among the rows of an abandoned copy there may be ghosts,
// which only the pages of a whole one show.
func (r *Replica) hasNoNames(s *shard) bool {
	none := true
	return r.scanPrefix(tableKey(s.number, tableNames), nil, func(_, _ []byte) (bool, error) {
		none = false
		return false, nil
	}) == nil && none
}

// A sieve chooses the rows of one page of a copy.
type sieve struct {
	*Replica
	shard *shard
	past  bool
	// currentAt is the version of a first pass, or zero.
	currentAt uint64

	// Either pass lists only the pieces that its rows name, since nothing would ever delete another. It sets next if those fill the page.
	pieces map[pieceID]bool
	weight int
	next   []byte

	group    []byte // the name in hand
	keepFrom uint64 // its oldest version to copy
	dropped  int    // how many of its rows were not
}

func (r *Replica) newSieve(s *shard, at *position, request *pb.CopyRequest) (*sieve, error) {
	v := &sieve{Replica: r, shard: s, past: request.Past, currentAt: request.GetCurrentAt(), pieces: map[pieceID]bool{}}
	if request.CurrentAt != nil && len(request.Page) == 0 && (at.wholeFrom > 0 || at.version > at.horizon+r.longHistory) {
		v.currentAt = at.version
	}
	if v.currentAt < at.wholeFrom {
		return nil, ErrPartial
	}
	return v, nil
}

// scan is Replica.scan for the rows that the pass takes.
func (v *sieve) scan(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	if v.currentAt == 0 && !v.past {
		return v.Replica.scan(lower, upper, visit)
	}
	for lower != nil {
		from := lower
		lower = nil
		if err := v.Replica.scan(from, upper, func(key, value []byte) (more bool, err error) {
			if v.weight >= v.copyBytes {
				v.next = bytes.Clone(key)
				return false, nil
			}
			var takes bool
			if takes, lower, err = v.judge(key, value); takes && err == nil {
				return visit(key, value)
			}
			return lower == nil, err
		}); err != nil {
			return err
		}
	}
	return nil
}

// judge reports whether the pass takes a row. If it takes none up to some later key, it returns that.
func (v *sieve) judge(key, value []byte) (takes bool, skipTo []byte, err error) {
	number, table := v.shard.number, key[tablePrefix-1]
	switch {
	case v.past && table == tableNames:
		err = v.listName(key, value)
	case v.past && (table == tableChunks || table == tableHistory):
	case v.past || table == tablePieces:
		return false, tableKey(number, table+1), nil
	case table == tableHistory && binary.BigEndian.Uint64(key[tablePrefix:]) < v.currentAt:
		return false, historyKey(number, v.currentAt), nil
	case table == tableChunks:
		serial := binary.BigEndian.Uint64(key[tablePrefix:])
		if version, published := v.shard.visibleFrom(0, serial); published && version < v.currentAt {
			return false, serialKey(number, tableChunks, serial+1), nil
		}
	case table == tableNames:
		return v.judgeName(key, value)
	case table == tableReceipts:
		end := &pb.End{}
		err = cmp.Or(end.UnmarshalVTUnsafe(value), v.list(end.Output), v.list(end.KeptChanges))
	}
	return true, nil, err
}

func (v *sieve) judgeName(key, value []byte) (takes bool, skipTo []byte, err error) {
	group, filed, serial := splitNameKey(key)
	if !bytes.Equal(group, v.group) {
		entry, err := v.entryIn(v.shard, group, v.currentAt)
		if err != nil {
			return false, nil, err
		}
		if v.group, v.keepFrom, v.dropped = append(v.group[:0], group...), entry.Version, 0; entry.Kind == pb.Entry_FILE {
			v.keepFrom = entry.BaseVersion // a merged file needs its body and every edit since
		}
	}
	version, visible := v.shard.visibleFrom(filed, serial)
	if v.dropped > 0 || visible && version < v.keepFrom {
		const worthSeeking = 16
		if v.dropped++; v.dropped > worthSeeking {
			skipTo = successor(group)
		}
		return false, skipTo, nil
	}
	return true, nil, v.listName(key, value)
}

// listName lists the body of a name's row.
func (v *sieve) listName(key, value []byte) error {
	if isFoldRow(key) {
		return nil
	}
	row, err := parseChange(value, 0)
	if err != nil || row.Edit != nil { // an edit's body is that of an older row
		return err
	}
	return v.list(delta.Under(row.Entry).Body())
}

// list adds those of a body's pieces that have not been collected.
func (v *sieve) list(body *pb.Body) (err error) {
	piecesOf(v.shard.number, body, func(id pieceID) {
		if err == nil && !v.pieces[id] {
			var at location
			var found bool
			if at, found, err = v.locateIn(tablePieces, id); found {
				v.pieces[id], v.weight = true, v.weight+v.copyWeight(id, at)
			}
		}
	})
	return err
}

// finish adds to a page what its rows do not show.
func (v *sieve) finish(reply *pb.CopyReply) {
	if reply.State.WholeFrom = v.currentAt; v.next != nil {
		reply.NextPage = v.next
	}
	for _, id := range slices.SortedFunc(maps.Keys(v.pieces), func(a, b pieceID) int {
		return cmp.Or(cmp.Compare(a.serial, b.serial), cmp.Compare(a.ordinal, b.ordinal), cmp.Compare(a.number, b.number))
	}) {
		reply.Pieces = append(reply.Pieces, id.piece(nil))
	}
}
