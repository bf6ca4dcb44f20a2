package replica

import (
	"errors"
	"fmt"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Backfill makes a partial shard whole, while that follows the log. It is used as a Rebuild is, but not during one.
//
// No page can spoil a read from wholeFrom on: a name's older rows sort after the one that the first pass took, and come
// after their own successors. Each page may come from any whole peer, and the history then starts where theirs all do.
type Backfill struct {
	copy *Rebuild
}

// NewBackfill starts the second pass over a shard.
func (r *Replica) NewBackfill(shard uint32) *Backfill { return &Backfill{r.NewRebuild(shard)} }

// Request returns the request for the next page.
func (b *Backfill) Request() *pb.CopyRequest {
	request := b.copy.Request()
	request.Past, request.CurrentAt = true, nil
	return request
}

// Missing is as a Rebuild's.
func (b *Backfill) Missing(page *pb.CopyReply) ([]*pb.Piece, error) { return b.copy.Missing(page) }

// Add merges in a page, and reports whether the shard is whole. After an error, the pass is where it was.
func (b *Backfill) Add(page *pb.CopyReply) (done bool, err error) {
	c, r := b.copy, b.copy.replica
	if page.State == nil || len(page.Keys) != len(page.Values) {
		return false, errors.New("the peer sent a malformed page")
	}
	batch := r.db.NewBatchWithSize(2 * storeapi.PageSize)
	for i, key := range page.Keys {
		if lacks, err := b.lacks(key, page.Values[i]); err != nil {
			return false, errors.Join(err, batch.Close())
		} else if lacks {
			_ = batch.Set(key, page.Values[i], nil)
		}
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	at := c.shard.at.Load()
	switch {
	case !at.sameTenure(c.began):
		err = ErrNotHeld
	case at.wholeFrom == 0:
		return true, batch.Close()
	case page.State.Version < at.wholeFrom:
		err = fmt.Errorf("the peer is at version %d, and the history is wanted up to %d", page.State.Version, at.wholeFrom)
	case page.State.Index >= c.asked.index && c.asked.contradicts(page.Term):
		err = errors.New("the peer has followed another log")
	}
	if err != nil {
		return false, errors.Join(err, batch.Close())
	} else if err := r.commit(batch); err != nil {
		return false, err
	}
	c.page, c.collected = page.NextPage, max(c.collected, page.State.Collected)
	if done = len(page.NextPage) == 0 || c.collected >= at.wholeFrom; done {
		r.makeWhole(c.shard, c.collected)
	}
	return done, nil
}

// lacks is false for a name's rows that the log brings, and for a deletion that is here, which may stand for others.
func (b *Backfill) lacks(key, value []byte) (bool, error) {
	if key[tablePrefix-1] != tableNames {
		return true, nil
	} else if _, filed, _ := splitNameKey(key); filed > b.copy.began.partialBelow() || isFoldRow(key) {
		return filed <= b.copy.began.partialBelow(), nil
	}
	row, err := parseChange(value, 0)
	if err != nil || row.Entry.Kind != pb.Entry_MISSING {
		return true, err
	}
	_, found, err := b.copy.replica.get(key)
	return !found, err
}

// Outdated reports whether no page is needed: the horizon has passed all that the shard lacked, or it is not partial.
func (b *Backfill) Outdated() bool {
	r, s := b.copy.replica, b.copy.shard
	r.writing.Lock()
	defer r.writing.Unlock()
	if at := s.at.Load(); at.partialBelow() > 0 && at.horizon >= at.wholeFrom {
		r.makeWhole(s, at.wholeFrom)
	}
	return !r.IsPartial(s.number)
}

// makeWhole ends a shard's being partial, with its history from a version on. The caller holds writing.
func (r *Replica) makeWhole(s *shard, from uint64) {
	whole := *s.at.Load()
	whole.collected = max(whole.collected, min(from, whole.wholeFrom))
	whole.horizon, whole.wholeFrom = max(whole.horizon, whole.collected), 0
	r.move(s, &whole, nil)
}
