package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Copy answers a CopyRequest. The page may begin before the one that was asked for, at a fold that stands for that.
func (r *Replica) Copy(request *pb.CopyRequest) (*pb.CopyReply, error) {
	reply, err := r.copyPage(request)
	if err != nil {
		return nil, err
	}
	restart, err := r.foldOver(request.Page, reply.State.Collected)
	if restart == nil {
		return reply, err
	}
	request = request.CloneVT()
	request.Page = restart
	return r.Copy(request)
}

func (r *Replica) copyPage(request *pb.CopyRequest) (*pb.CopyReply, error) {
	s, at, err := r.held(request.Shard)
	if err == nil {
		err = r.settle(s)
	}
	if err != nil {
		return nil, err
	} else if s.hasDiverged(at) {
		return nil, ErrDiverged
	}
	rows, err := r.newSieve(s, at, request)
	if err != nil {
		return nil, err
	}
	reply, size := &pb.CopyReply{State: at.state(s.number)}, 0
	if reply.Term, err = r.termAt(s.number, at, request.Index); err != nil {
		return nil, err
	}
	var skipTo []byte
	err = rows.scan(later(tableKey(s.number, 0), request.Page), tableKey(s.number, tablePieces+1), func(key, value []byte) (bool, error) {
		if bytes.Compare(key, skipTo) < 0 {
			return true, nil
		} else if size >= r.copyBytes {
			reply.NextPage = bytes.Clone(key)
			return false, nil
		} else if f, whole := parseFold(key, value); whole && f.version <= at.collected {
			_, skipTo = f.replaced()
		}
		if key[tablePrefix-1] == tablePieces {
			id := parsePieceKey(key)
			reply.Pieces, size = append(reply.Pieces, id.piece(nil)), size+r.copyWeight(id, parseLocation(value))
		} else {
			reply.Keys, reply.Values = append(reply.Keys, bytes.Clone(key)), append(reply.Values, bytes.Clone(value))
			size += len(key) + len(value)
		}
		return true, nil
	})
	rows.finish(reply)
	now := s.at.Load()
	if !now.sameTenure(at) {
		return nil, ErrNotHeld
	}
	reply.State.Collected = now.collected
	return reply, err
}

// copyWeight makes a page stand for at most 4,096 pieces or 32 MiB of them, so that the next is asked for soon.
func (r *Replica) copyWeight(id pieceID, at location) int {
	holder, _ := r.segments.holder(id, at) // Fetch finds any damage
	return 256 + int(holder.length/32)
}

// ErrOvertaken means that a peer has collected rows which a rebuild had yet to copy.
var ErrOvertaken = errors.New("the peer collected rows before they were copied")

// A Rebuild brings one shard up to a peer's position by merging in the peer's rows.
//
// It deletes nothing until its end, and the shard goes on serving the versions that it had. The target is the position at
// the first page. No peer takes a snapshot: one that has reached the target, and collected nothing past it, has
// every row that a read from there on needs, and its later rows are what the log will write anyway. So each
// page may come from any such peer. The position moves only at the end, so a rebuild may be abandoned at any point.
// It fails if the shard is dropped, even if it is then taken on again, since the pages so far went with it.
type Rebuild struct {
	replica   *Replica
	shard     *shard
	began     *position
	target    *position
	asked     *position // the one whose term the last request asked for
	collected uint64    // the most that any page's peer had
	page      []byte
	first     *position // the shard's, when the first page was added
	ghosts    []ghost
}

// NewRebuild starts to rebuild a shard.
func (r *Replica) NewRebuild(shard uint32) *Rebuild {
	return &Rebuild{replica: r, shard: r.shards[shard], began: r.shards[shard].at.Load()}
}

// Request returns the request for the next page.
func (b *Rebuild) Request() *pb.CopyRequest {
	b.asked = cmp.Or(b.target, b.shard.at.Load(), &position{})
	request := &pb.CopyRequest{Shard: b.shard.number, Page: b.page, Index: b.asked.index}
	if b.asked.index == 0 && b.replica.upgraded() && b.replica.hasNoNames(b.shard) || b.target != nil && b.target.wholeFrom > 0 {
		request.CurrentAt = new(b.asked.wholeFrom)
	}
	return request
}

// Target returns the index that the shard will have, or 0 before the first page is added.
func (b *Rebuild) Target() uint64 {
	if b.target == nil {
		return 0
	}
	return b.target.index
}

// Missing returns the page's pieces that the store lacks. Restore them before Add. It takes those that lie staged as they are.
func (b *Rebuild) Missing(page *pb.CopyReply) (missing []*pb.Piece, err error) {
	if len(page.Pieces) == 0 {
		return nil, nil
	} else if err := b.replica.settle(b.shard); err != nil {
		return nil, err
	}
	number := b.shard.number
	rows, err := b.replica.db.NewIter(&pebble.IterOptions{LowerBound: tableKey(number, tablePieces), UpperBound: tableKey(number, tablePieces+1)})
	if err != nil {
		return nil, err
	}
	for _, piece := range page.Pieces {
		if _, found := seekCommitted(rows, idOf(piece)); !found {
			missing = append(missing, piece)
		}
	}
	if err := rows.Close(); err != nil {
		return nil, err
	}
	return b.adoptStaged(missing)
}

// Add merges in a page, and reports whether it was the last. After an error, the rebuild is where it was.
func (b *Rebuild) Add(page *pb.CopyReply) (done bool, err error) {
	if err := b.addRows(page); err != nil {
		return false, err
	} else if err := b.findGhosts(page); err != nil {
		return false, err
	} else if len(page.NextPage) > 0 {
		b.page = page.NextPage
		return false, nil
	}
	err = b.arrive()
	return err == nil, err
}

func (b *Rebuild) addRows(page *pb.CopyReply) (err error) {
	r, s := b.replica, b.shard
	if page.State == nil || len(page.Keys) != len(page.Values) {
		return errors.New("the peer sent a malformed page")
	}
	batch := r.db.NewBatchWithSize(2 * storeapi.PageSize)
	for i, key := range page.Keys {
		if err := b.dropCollected(batch, key, page.Values[i]); err != nil {
			return errors.Join(err, batch.Close())
		}
		_ = batch.Set(key, page.Values[i], nil)
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	at, peer := s.at.Load(), positionOf(page.State)
	target := cmp.Or(b.target, &peer)
	switch {
	case !at.sameTenure(b.began):
		err = ErrNotHeld
	case target.index <= at.index:
		err = fmt.Errorf("the peer is at index %d, and no further than this replica", target.index)
	case peer.index < target.index:
		err = fmt.Errorf("the peer is at index %d, and the copy is of index %d", peer.index, target.index)
	case b.asked.contradicts(page.Term) && b.target != nil:
		err = errors.New("the peer has followed another log than the one that gave the first page")
	case b.asked.contradicts(page.Term):
		s.divergedAt.Store(at)
		err = ErrDiverged
	case peer.collected > target.version:
		err = ErrOvertaken
	}
	if err != nil {
		return errors.Join(err, batch.Close())
	} else if err := r.commit(batch); err != nil {
		return err
	}
	b.target, b.collected, b.first, s.nextCopied = target, max(b.collected, peer.collected), cmp.Or(b.first, at), page.NextPage
	if bytes.Compare(b.page, tableKey(s.number, tableImports+1)) < 0 {
		return r.loadImports(s)
	}
	return nil
}

// dropCollected deletes the output and kept changes of a run whose receipt is being replaced by one that no longer names them.
func (b *Rebuild) dropCollected(batch *pebble.Batch, key, value []byte) error {
	r, theirs, ours := b.replica, &pb.End{}, &pb.End{}
	if len(key) < tablePrefix || key[tablePrefix-1] != tableReceipts {
		return nil
	}
	if err := theirs.UnmarshalVTUnsafe(value); err != nil || !theirs.Collected {
		return err
	}
	if err := r.reveal(key); err != nil {
		return err
	}
	_, err := r.getMessage(key, ours)
	for _, body := range []*pb.Body{ours.Output, ours.KeptChanges} {
		piecesOf(b.shard.number, body, func(id pieceID) { _ = batch.Delete(id.key(tablePieces), nil) })
	}
	return err
}

// mayBeStaged returns those of a page's pieces that are staged here. Few are, and the pieces are in order, so one pass
// over the staged rows costs far less than looking each up. It may miss one that is getting its row, which is then fetched.
func (b *Rebuild) mayBeStaged(pieces []*pb.Piece) (staged []*pb.Piece, err error) {
	number := b.shard.number
	rows, err := b.replica.db.NewIter(&pebble.IterOptions{
		LowerBound: tableKey(number, tableStaged), UpperBound: tableKey(number, tableStaged+1),
	})
	if err != nil {
		return nil, err
	}
	for _, piece := range pieces {
		_, inMemory := b.replica.staged.find(idOf(piece))
		if key := idOf(piece).key(tableStaged); inMemory || rows.SeekGE(key) && bytes.Equal(rows.Key(), key) {
			staged = append(staged, piece)
		}
	}
	return staged, rows.Close()
}

// adoptStaged gives committed rows to the pieces that are staged and sound, and returns the others.
func (b *Rebuild) adoptStaged(pieces []*pb.Piece) (others []*pb.Piece, err error) {
	r, sound := b.replica, map[pieceID]bool{}
	staged, err := b.mayBeStaged(pieces)
	if err != nil {
		return nil, err
	}
	for _, piece := range staged {
		at, found, err := r.locate(idOf(piece))
		if err != nil {
			return nil, err
		} else if found {
			_, sound[idOf(piece)] = r.segments.read(idOf(piece), at, nil)
		}
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	if len(sound) == 0 || !b.shard.at.Load().sameTenure(b.began) {
		return pieces, nil
	}
	batch := r.db.NewBatch()
	for _, piece := range pieces {
		if !sound[idOf(piece)] {
			others = append(others, piece)
			continue
		}
		// A scrub may have moved it meanwhile, or a collection have deleted it.
		switch at, found, err := r.locate(idOf(piece)); {
		case err != nil:
			return nil, errors.Join(err, batch.Close())
		case found:
			_ = batch.Set(idOf(piece).key(tablePieces), at.encode(), nil)
		default:
			others = append(others, piece)
		}
	}
	return others, r.commit(batch)
}
