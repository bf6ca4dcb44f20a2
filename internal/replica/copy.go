package replica

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/storeapi"
)

// Copy answers a CopyRequest.
func (r *Replica) Copy(request *pb.CopyRequest) (*pb.CopyReply, error) {
	s, at, err := r.held(request.Shard)
	if err != nil {
		return nil, err
	}
	reply, size := &pb.CopyReply{State: at.state(s.number)}, 0
	err = r.scan(later(tableKey(s.number, 0), request.Page), tableKey(s.number, tablePieces+1), func(key, value []byte) (bool, error) {
		if size >= storeapi.PageSize {
			reply.NextPage = bytes.Clone(key)
			return false, nil
		}
		if key[tablePrefix-1] == tablePieces {
			reply.Pieces, size = append(reply.Pieces, parsePieceKey(key).piece(nil)), size+256
		} else {
			reply.Keys, reply.Values = append(reply.Keys, bytes.Clone(key)), append(reply.Values, bytes.Clone(value))
			size += len(key) + len(value)
		}
		return true, nil
	})
	now := s.at.Load()
	if now == nil || now.index < at.index {
		return nil, ErrNotHeld
	}
	reply.State.Collected = now.collected
	return reply, err
}

// A Rebuild brings one shard up to a peer's position by merging in the peer's rows, for when the log cannot.
//
// It deletes nothing, and the shard goes on serving the versions that it had. The peer takes no snapshot:
// every row up to the position that it had at the first page is there throughout, and later rows are what
// the log will write anyway. The position moves only at the end, so a rebuild may be abandoned at any point.
type Rebuild struct {
	replica *Replica
	shard   *shard
	target  *position
	page    []byte
}

// NewRebuild starts to rebuild a shard. All of its pages must come from one peer.
func (r *Replica) NewRebuild(shard uint32) *Rebuild {
	return &Rebuild{replica: r, shard: r.shards[shard]}
}

// Request returns the request for the next page.
func (b *Rebuild) Request() *pb.CopyRequest {
	return &pb.CopyRequest{Shard: b.shard.number, Page: b.page}
}

// Missing returns the page's pieces that the store lacks. Restore them before Add.
func (b *Rebuild) Missing(page *pb.CopyReply) (missing []*pb.Piece, err error) {
	for _, piece := range page.Pieces {
		_, found, err := b.replica.locateIn(tablePieces, idOf(piece))
		if err != nil {
			return nil, err
		} else if !found {
			missing = append(missing, piece)
		}
	}
	return missing, nil
}

// Add merges in a page, and reports whether it was the last.
func (b *Rebuild) Add(page *pb.CopyReply) (done bool, err error) {
	r, s := b.replica, b.shard
	r.writing.Lock()
	defer r.writing.Unlock()
	at := s.at.Load()
	if at == nil {
		return false, ErrNotHeld
	} else if page.State == nil || len(page.Keys) != len(page.Values) {
		return false, errors.New("the peer sent a malformed page")
	}
	peer := positionOf(page.State)
	if b.target == nil {
		b.target = &peer
	}
	switch {
	case b.target.index <= at.index:
		return false, fmt.Errorf("the peer is at index %d, and no further than this replica", b.target.index)
	case peer.index < b.target.index:
		return false, errors.New("the peer went back to an earlier index")
	case peer.collected > b.target.version:
		return false, errors.New("the peer collected rows before they were copied")
	}
	batch := r.db.NewBatch()
	for i, key := range page.Keys {
		_ = batch.Set(key, page.Values[i], nil)
	}
	if b.page = page.NextPage; len(b.page) > 0 {
		return false, r.commit(batch, nil, nil)
	}
	if err := errors.Join(r.commit(batch, nil, nil), r.loadImports(s)); err != nil {
		return false, err
	}
	b.target.collected = max(at.collected, peer.collected)
	b.target.horizon = max(b.target.horizon, b.target.collected)
	return true, r.commit(r.db.NewBatch(), map[*shard]*position{s: b.target}, (*shard).forget)
}
