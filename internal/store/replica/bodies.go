package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// staged finds the pieces that are synced but that no commit has used yet.
//
// Nearly every piece is used within milliseconds, so it starts in memory only, and a restart finds it
// again by reading the end of the segments. Each Sync gives rows to the pieces that were already here at
// the Sync before, which bounds both the memory and that reading.
type staged struct {
	mutex            sync.Mutex
	young, old       map[pieceID]location
	youngEnd, oldEnd location // the place after each generation's last record
	// awaitingRows has where each rewrite begins that is synced and has yet to get its rows, in order.
	awaitingRows []location
}

func newStaged() staged {
	return staged{young: map[pieceID]location{}}
}

// add needs the mutex.
func (s *staged) add(id pieceID, at location) { s.young[id], s.youngEnd = at, at.end() }

func (s *staged) find(id pieceID) (location, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	at, ok := s.young[id]
	if !ok {
		at, ok = s.old[id]
	}
	return at, ok
}

func (s *staged) remove(ids []pieceID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		delete(s.young, id)
		delete(s.old, id)
	}
}

func (s *staged) removeShard(shard uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	inShard := func(id pieceID, _ location) bool { return id.shard == shard }
	maps.DeleteFunc(s.young, inShard)
	maps.DeleteFunc(s.old, inShard)
}

func (s *staged) end() location {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.youngEnd
}

// indexStaged gives rows to the old generation and ages the young one. It returns the place before which
// every piece that is wanted now has a row, perhaps a deferred one. The caller holds writing.
func (r *Replica) indexStaged() (indexed location, err error) {
	batch := r.db.NewBatch()
	r.staged.mutex.Lock()
	for _, id := range sortedIDs(r.staged.old) {
		// A crash can lose the fact that the store holds a shard, but must not lose what it acknowledged for it.
		if at := r.shards[id.shard].at.Load(); at == nil || id.serial >= at.oldestLive {
			_ = batch.Set(id.key(tableStaged), r.staged.old[id].encode(), nil)
		}
	}
	indexed = r.staged.oldEnd
	r.staged.mutex.Unlock()
	if err := r.commit(batch); err != nil {
		return indexed, err
	}
	r.staged.mutex.Lock()
	defer r.staged.mutex.Unlock()
	r.staged.old, r.staged.oldEnd, r.staged.young = r.staged.young, r.staged.youngEnd, map[pieceID]location{}
	if len(r.staged.awaitingRows) > 0 {
		r.staged.oldEnd = r.staged.awaitingRows[0]
	}
	return indexed, nil
}

func sortedIDs[V any](pieces map[pieceID]V) []pieceID {
	return slices.SortedFunc(maps.Keys(pieces), func(a, b pieceID) int {
		return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.serial, b.serial), cmp.Compare(a.ordinal, b.ordinal), cmp.Compare(a.number, b.number))
	})
}

// CheckPieces returns the error that Stage would, short of one from the disk.
func (r *Replica) CheckPieces(pieces []*pb.Piece) error {
	for _, piece := range pieces {
		if _, _, err := r.held(piece.Shard); err != nil {
			return err
		}
		if piece.Serial == 0 || len(piece.Data) > storeapi.PieceSize {
			return fmt.Errorf("%w: a piece needs a serial and at most %d bytes", storeapi.ErrInvalid, storeapi.PieceSize)
		}
	}
	return nil
}

// Stage syncs pieces, all with one write. They are kept until a commit uses them or their run has ended.
func (r *Replica) Stage(pieces []*pb.Piece) error {
	if err := r.CheckPieces(pieces); err != nil {
		return err
	}
	r.appending.Lock()
	defer r.appending.Unlock()
	locations, err := r.segments.append(pieces)
	if err != nil {
		return err
	}
	r.staged.mutex.Lock()
	defer r.staged.mutex.Unlock()
	for i, piece := range pieces {
		r.staged.add(idOf(piece), locations[i])
	}
	return nil
}

// Restore syncs pieces that are already committed, and points their rows at the new copies.
func (r *Replica) Restore(pieces []*pb.Piece) error { return r.rewrite(tablePieces, pieces) }

func (r *Replica) rewrite(table byte, pieces []*pb.Piece) error {
	if err := r.CheckPieces(pieces); err != nil || len(pieces) == 0 {
		return err
	}
	locations, done, err := r.appendAheadOfRows(pieces)
	if err != nil {
		return err
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	defer done()
	// A deferred row would otherwise come later, and point at the old copy again.
	for _, piece := range pieces {
		if err := r.reveal(idOf(piece).key(tablePieces)); err != nil {
			return err
		}
	}
	batch := r.db.NewBatch()
	for i, piece := range pieces {
		if r.shards[piece.Shard].at.Load() != nil {
			_ = batch.Set(idOf(piece).key(table), locations[i].encode(), nil)
		}
		r.damage.remove(idOf(piece))
	}
	return r.commit(batch)
}

// appendAheadOfRows syncs pieces. Their segment is not counted as finished until done is called.
// Staging can go on meanwhile, and so never waits for whoever writes rows.
func (r *Replica) appendAheadOfRows(pieces []*pb.Piece) (locations []location, done func(), err error) {
	r.appending.Lock()
	defer r.appending.Unlock()
	if locations, err = r.segments.append(pieces); err != nil {
		return nil, nil, err
	}
	s, start := &r.staged, location{segment: locations[0].segment, offset: locations[0].offset}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.awaitingRows, s.youngEnd = append(s.awaitingRows, start), locations[len(locations)-1].end()
	return locations, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.awaitingRows = slices.DeleteFunc(s.awaitingRows, func(at location) bool { return at == start })
	}, nil
}

// locate finds a piece, staged or committed. It looks in the order in which pieces move, so it misses none.
func (r *Replica) locate(id pieceID) (location, bool, error) {
	if at, ok := r.staged.find(id); ok {
		return at, true, nil
	}
	at, staged, err := r.locateIn(tableStaged, id)
	if committed, ok, err := r.locateIn(tablePieces, id); ok || err != nil {
		return committed, ok, err
	}
	return at, staged, err
}

func (r *Replica) locateIn(table byte, id pieceID) (location, bool, error) {
	key := id.key(table)
	if table == tablePieces {
		if err := r.reveal(key); err != nil {
			return location{}, false, err
		}
	}
	value, found, err := r.get(key)
	if !found {
		return location{}, false, err
	}
	return parseLocation(value), true, err
}

// readPiece returns the data of a committed piece.
func (r *Replica) readPiece(id pieceID) ([]byte, error) {
	data, _, err := r.findPiece(id)
	return data, err
}

// findPiece is readPiece, and also returns where the piece is.
func (r *Replica) findPiece(id pieceID) ([]byte, location, error) {
	// The second try is for a piece that compaction moved between finding it and reading it.
	var tried location
	for range 2 {
		at, found, err := r.locateIn(tablePieces, id)
		if err != nil {
			return nil, at, err
		} else if !found {
			return nil, at, fmt.Errorf("%w: it has no piece %d of body %d.%d", ErrBehind, id.number, id.serial, id.ordinal)
		}
		if data, ok := r.segments.read(id, at, nil); ok {
			return data, at, nil
		}
		tried = at
	}
	r.noteDamaged(id, tried)
	return nil, tried, fmt.Errorf("%w: piece %d of body %d.%d", ErrDamagedBody, id.number, id.serial, id.ordinal)
}

// readBody returns a range that lies inside a staged body.
func (r *Replica) readBody(shard uint32, body *pb.Body, offset, length uint64) ([]byte, error) {
	var content []byte
	for end := offset + length; offset < end; {
		number, skip := offset/storeapi.PieceSize, offset%storeapi.PieceSize
		data, err := r.readPiece(pieceID{body.Serial, shard, body.Ordinal, uint32(number)})
		if err != nil {
			return nil, err
		}
		take := min(end-offset, storeapi.PieceSize-skip)
		if uint64(len(data)) < skip+take {
			return nil, fmt.Errorf("%w: body %d.%d is shorter than %d bytes", ErrDamagedBody, body.Serial, body.Ordinal, body.Size)
		}
		if take == length {
			return data[skip : skip+take], nil
		}
		content = append(slices.Grow(content, int(end-offset)), data[skip:skip+take]...)
		offset += take
	}
	return content, nil
}

// Fetch returns the sound copies that the store has of some pieces, up to a few pages of them.
func (r *Replica) Fetch(request *pb.Pieces) (reply *pb.Pieces, err error) {
	rows, err := r.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	reply = &pb.Pieces{}
	for i, size := 0, 0; i < len(request.Pieces) && size < 4*storeapi.PageSize; i++ {
		id := idOf(request.Pieces[i])
		if int(id.shard) >= len(r.shards) {
			continue
		}
		at, found := seekCommitted(rows, id)
		if !found {
			if at, found, err = r.locate(id); err != nil {
				return nil, err
			}
		}
		if data, sound := r.segments.read(id, at, nil); sound {
			reply.Pieces, size = append(reply.Pieces, id.piece(data)), size+len(data)
		} else if found {
			r.noteDamaged(id, at)
		}
	}
	return reply, nil
}

// seekCommitted finds a committed piece. For pieces in about their order it is much cheaper than locateIn.
func seekCommitted(rows *pebble.Iterator, id pieceID) (location, bool) {
	key := id.key(tablePieces)
	if !rows.SeekGE(key) || !bytes.Equal(rows.Key(), key) {
		return location{}, false
	}
	return parseLocation(rows.Value()), true
}

// piecesOf yields the id of each piece of a body, and nothing for one that is inline or nil.
func piecesOf(shard uint32, body *pb.Body, yield func(pieceID)) {
	if body.GetSerial() != 0 {
		for number := range storeapi.Pieces(body.Size) {
			yield(pieceID{body.Serial, shard, body.Ordinal, number})
		}
	}
}
