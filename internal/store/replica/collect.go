package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/workspace/delta"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// stepRows is about how many rows one step of background work visits.
const stepRows = 2048

// Receipts stay for ever, so a pass takes at most this many steps through them, and the next goes on from there.
const receiptSteps = 64

// A Collection is one pass over a shard that deletes what nobody can read any more: staged pieces of runs
// that have ended, the chunks of imports that did not commit, and what lies under the horizon.
//
// Each name keeps its newest change at the horizon. Once every node can cope, a pass also forgets deleted names, folds
// merged edits and abridges receipts. No read at the horizon or after can tell, so each replica does it in its own time.
type Collection struct {
	// MayWrite reports whether the disk has room for more bodies, and HasRoom whether it has for a fold.
	MayWrite func() bool
	HasRoom  func(bytes int) bool

	replica *Replica
	shard   *shard
	at      position
	live    liveRuns
	failed  failedRuns
	page    []byte
	skipTo  []byte // the rows before it need no visit

	thorough bool // it forgets, folds and abridges
	removals removals
	folding  folding

	group []byte // the name in hand
	// keepFrom is the oldest version of it to keep, once its newest change at the horizon has been passed.
	keepFrom uint64
	passed   bool
	// A staged body outlives its own row while later ones have deltas against it, and goes with the last of them.
	kept, freed delta.Base
	// keptDelta is that of the newest change at the horizon, until what it removed from its base has been erased.
	keptDelta []byte
	erasures  []erasure

	// Runs that ended below this version lose their output and kept changes. It is the horizon of the pass
	// before, which leaves a caller time to read what its run printed, however little is retained.
	expired      uint64
	walked       bool // only receipts are left
	receiptSteps int
}

// An erasure is a base to blank, and an older row that uses it. The row goes afterwards, so a pass that fails leaves the task to the next.
type erasure struct{ delta, row []byte }

// NewCollection starts a pass. From now on, peers that are copying the shard from before its horizon fail.
func (r *Replica) NewCollection(number uint32) (*Collection, error) {
	return r.NewCollectionOf(number, Live{})
}

// NewCollectionOf is NewCollection with more than the shard has learnt from the log.
func (r *Replica) NewCollectionOf(number uint32, live Live) (*Collection, error) {
	r.writing.Lock()
	s, at, err := r.held(number)
	if at.partialBelow() > 0 {
		err = ErrPartial
	}
	expired, failed := uint64(0), maps.Clone(r.ahead.failed)
	if err == nil {
		expired = at.collected
		if horizon := max(at.horizon, min(live.Horizon, at.version)); at.collected != horizon {
			at = new(*at)
			at.horizon, at.collected = horizon, horizon
			r.move(s, at, nil)
		}
	}
	r.writing.Unlock()
	if err != nil {
		return nil, err
	}
	// No deletion may be saved without the position that allows it.
	if err := r.settle(s); err != nil {
		return nil, err
	}
	c := &Collection{MayWrite: func() bool { return true }, replica: r, shard: s, at: *at, live: live.runsAt(at), failed: failed, expired: expired}
	c.HasRoom, c.thorough, c.removals.horizon = func(int) bool { return true }, r.upgraded() && at.horizon > 0, at.horizon
	batch := r.db.NewBatch()
	return c, c.commit(batch, cmp.Or(c.deleteStaged(batch), c.deleteRange(batch, historyKey(number, 0), historyKey(number, at.horizon))))
}

// deleteStaged deletes what ended runs have staged, with one range for all those between two that are live.
func (c *Collection) deleteStaged(batch *pebble.Batch) error {
	number, deletedBelow, limit := c.shard.number, []byte(nil), c.live[len(c.live)-1]
	for serial := range c.failed {
		limit = max(limit, serial+1)
	}
	return c.replica.scan(tableKey(number, tableStaged), serialKey(number, tableStaged, limit), func(key, _ []byte) (bool, error) {
		if bytes.Compare(key, deletedBelow) < 0 {
			return true, nil
		} else if id := parsePieceKey(key); c.live.hasEnded(id.serial) {
			deletedBelow = serialKey(number, tableStaged, c.live.nextLive(id.serial))
		} else if deletedBelow = c.failed.garbageUntil(id); bytes.Equal(key, deletedBelow) {
			return true, nil
		}
		return true, batch.DeleteRange(key, deletedBelow, nil)
	})
}

func (c *Collection) mayCommit(serial uint64) bool {
	_, fails := c.failed[serial]
	return !fails && !c.live.hasEnded(serial)
}

// commit writes a batch of deletions, unless making it ended with err or the shard has gone meanwhile.
func (c *Collection) commit(batch *pebble.Batch, err error) error {
	c.replica.writing.Lock()
	defer c.replica.writing.Unlock()
	if !c.shard.at.Load().sameTenure(&c.at) {
		err = ErrNotHeld
	}
	return c.replica.commitUnless(err, batch)
}

// deleteRange leaves no tombstone for later reads to step over if the range is empty already.
func (c *Collection) deleteRange(batch *pebble.Batch, lower, upper []byte) error {
	return c.replica.scan(lower, upper, func(_, _ []byte) (bool, error) {
		size, err := c.replica.db.EstimateDiskUsage(lower, upper)
		c.shard.deleted.Add(size)
		return false, cmp.Or(err, batch.DeleteRange(lower, upper, nil))
	})
}

func (c *Collection) deleteRow(batch *pebble.Batch, key, value []byte) {
	c.shard.deleted.Add(uint64(len(key) + len(value)))
	_ = batch.DeleteSized(key, uint32(len(value)), nil)
}

// Step does a little of the pass, and reports whether that was the end.
func (c *Collection) Step() (done bool, err error) {
	if c.walked {
		return c.stepReceipts()
	}
	c.walked, err = c.stepRows()
	return c.walked && c.expired == 0, err
}

func (c *Collection) stepReceipts() (done bool, err error) {
	r, s := c.replica, c.shard
	batch, visited := r.db.NewBatch(), 0
	var next []byte
	err = r.scanPrefix(tableKey(s.number, tableReceipts), s.receipts.expiring, func(key, value []byte) (bool, error) {
		if visited++; visited > stepRows {
			next = bytes.Clone(key)
			return false, nil
		}
		return true, c.expireReceipt(batch, key, value)
	})
	s.receipts.expiring = next
	c.receiptSteps++
	return next == nil || c.receiptSteps == receiptSteps, c.commit(batch, err)
}

func (c *Collection) stepRows() (done bool, err error) {
	r, number := c.replica, c.shard.number
	batch, visited := r.db.NewBatch(), 0
	// History and messages are deleted by range, so the pass need not walk them.
	ranges := [][2]byte{{tableChunks, tableChunks + 1}, {tableNames, tableNames + 1}}
	done = true
	for _, tables := range ranges {
		if err != nil || !done {
			break
		}
		err = r.scan(later(tableKey(number, tables[0]), c.page), tableKey(number, tables[1]), func(key, value []byte) (bool, error) {
			if visited++; visited > stepRows || bytes.Compare(key, c.skipTo) < 0 {
				c.page, done = bytes.Clone(later(key, c.skipTo)), false
				return false, nil
			} else if tables[0] == tableNames {
				return true, c.visitName(batch, key, value)
			}
			serial := binary.BigEndian.Uint64(key[tablePrefix:])
			if version, published := c.shard.visibleFrom(0, serial); published && version < c.at.horizon || !published && !c.mayCommit(serial) {
				c.deleteRow(batch, key, value)
			}
			return true, nil
		})
	}
	if err == nil {
		c.erase(batch)
	}
	if err := c.commit(batch, err); err != nil {
		return false, err
	}
	return done, c.forgetRemovals(done)
}

// erase writes bases again without the bytes that only collected versions had. A disk that is too full for that must still be freed.
func (c *Collection) erase(batch *pebble.Batch) {
	var pieces []*pb.Piece
	var rows [][]byte
	for _, e := range c.erasures {
		base := delta.BaseOf(e.delta)
		id := pieceID{base.Serial, c.shard.number, uint32(base.Ordinal), 0}
		data, err := c.replica.readPiece(id)
		if err != nil {
			continue
		} else if blanked, err := delta.Blank(data, e.delta); err == nil && !bytes.Equal(blanked, data) {
			pieces = append(pieces, id.piece(blanked))
		}
		rows = append(rows, e.row)
	}
	if c.erasures = nil; len(pieces) == 0 || c.MayWrite() && c.replica.Restore(pieces) == nil {
		for _, row := range rows {
			_ = batch.Delete(row, nil)
		}
	}
}

func (c *Collection) visitName(batch *pebble.Batch, key, value []byte) error {
	if isFoldRow(key) {
		return c.visitFoldRow(batch, key, value)
	}
	group, filed, serial := splitNameKey(key)
	version, visible := c.shard.visibleFrom(filed, serial)
	if visible && version > c.at.horizon || !visible && c.mayCommit(serial) {
		return nil
	}
	row, err := parseChange(value, version)
	if err != nil {
		return err
	}
	if !bytes.Equal(group, c.group) {
		c.group, c.passed = append(c.group[:0], group...), false
	}
	switch {
	case visible && !c.passed:
		if c.folding = (folding{file: row.Entry, filed: filed}); c.thorough {
			c.removals.note(key, row.Entry)
		}
		return c.keepNewest(batch, row.Entry)
	case visible && version > c.keepFrom:
		return c.visitEdit(batch)
	case visible && version == c.keepFrom:
		return nil
	}
	base := delta.Under(row.Entry)
	if visible && base.Is(c.kept) && len(c.keptDelta) > 0 {
		c.erasures, c.keptDelta = append(c.erasures, erasure{c.keptDelta, bytes.Clone(key)}), nil
		return nil
	}
	c.deleteRow(batch, key, value)
	if !base.Is(c.kept) && !base.Is(c.freed) {
		c.freed = base
		piecesOf(c.shard.number, base.Body(), func(id pieceID) { _ = batch.Delete(id.key(tablePieces), nil) })
	}
	return nil
}

// keepNewest notes a name's entry at the horizon. A merged file needs its body, and every edit since that or a fold.
func (c *Collection) keepNewest(batch *pebble.Batch, entry *pb.Entry) error {
	if c.passed, c.keepFrom, c.kept = true, entry.Version, delta.Under(entry); entry.Kind == pb.Entry_FILE {
		c.keepFrom = entry.BaseVersion
	}
	number := c.shard.number
	c.keptDelta = bytes.Clone(entry.Body.GetDelta())
	switch space, text := parseGroup(c.group); {
	case space == pb.Space_MAILBOXES:
		return c.deleteRange(batch, messageKey(number, text, 0), messageKey(number, text, entry.Oldest))
	case space == pb.Space_PATHS && c.group[len(c.group)-1] == 0:
		// Of the checkpoints at or under the horizon, only the newest is of use.
		newest, err := c.replica.lastCheckpoint(c.shard, text, &pb.Entry{Version: entry.Version, BaseVersion: c.keepFrom})
		if err != nil {
			return err
		}
		older := appendNumber(checkpointsKey(number, text), ^(max(newest, c.keepFrom) - 1))
		return c.deleteRange(batch, older, successor(checkpointsKey(number, text)))
	}
	return nil
}
