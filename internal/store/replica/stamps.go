package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// ErrDiverged means that the sequencers' log has gone back, and then grown past what a shard had applied of it.
var ErrDiverged = errors.New("the sequencers' log is not the one that this store has followed")

// checkFollows refuses a feed whose next batch for a shard follows another than the last that the shard applied.
// It marks every such shard.
func (r *Replica) checkFollows(feed *Feed) (err error) {
	for _, number := range feed.shards {
		s := r.shards[number]
		at := s.at.Load()
		if at == nil || at.index+1 < feed.from || at.stamp == 0 {
			continue
		}
		next := slices.IndexFunc(feed.entries, func(entry feedEntry) bool { return entry.index > at.index })
		if next < 0 {
			continue
		}
		if previous := feed.entries[next].batch.PreviousStamp; previous != 0 && previous != at.stamp {
			s.divergedAt.Store(at)
			err = fmt.Errorf("shard %d, after log entry %d: %w", number, at.index, ErrDiverged)
		}
	}
	return err
}

// rememberedTerms bounds what every saved position carries. Earlier terms are rows.
const rememberedTerms = 32

// termStart returns StampedTerm.Start for a batch.
func termStart(index, stamp uint64) uint64 {
	if stamp == 0 {
		return 0
	}
	return stamp - index
}

// noteTerm follows a change of the index and the stamp to a batch's.
func (p *position) noteTerm(batch *pebble.Batch, shard uint32) {
	start, last := termStart(p.index, p.stamp), uint64(0)
	if len(p.terms) > 0 {
		last = p.terms[len(p.terms)-1].Start
	}
	if start == last {
		return
	}
	if p.terms = slices.Concat(p.terms, []*pb.StampedTerm{{Index: p.index, Start: start}}); len(p.terms) > rememberedTerms {
		setMessage(batch, serialKey(shard, tableTerms, p.terms[1].Index), p.terms[0])
		p.terms = p.terms[1:]
	}
}

// termAt returns the term of an index that a shard has applied. That is nil if release 0.4 logged or applied it.
func (r *Replica) termAt(shard uint32, at *position, index uint64) (*pb.StampedTerm, error) {
	for _, term := range slices.Backward(at.terms) {
		if term.Index <= index {
			return term, nil
		}
	}
	var found *pb.StampedTerm
	err := r.scan(serialKey(shard, tableTerms, index+1), tableKey(shard, tableTerms+1), func(_, value []byte) (bool, error) {
		term := &pb.StampedTerm{}
		err := term.UnmarshalVT(value)
		if term.Index <= index {
			found = term
		}
		return false, err
	})
	return found, err
}

// contradicts reports whether a log that has a term at p's index is known to be another than led to p.
func (p *position) contradicts(term *pb.StampedTerm) bool {
	return term != nil && p.stamp != 0 && len(p.terms) > 0 && term.Start != p.terms[len(p.terms)-1].Start
}

// HasDiverged reports whether a shard has refused the log, and so will not catch up.
func (r *Replica) HasDiverged(number int) bool {
	s, at, err := r.held(uint32(number))
	return err == nil && s.hasDiverged(at)
}

// hasDiverged holds until the shard goes on, as it does once the sequencers have their newest disks back.
func (s *shard) hasDiverged(at *position) bool {
	stuck := s.divergedAt.Load()
	return at.sameTenure(stuck) && at.stamp == stuck.stamp
}
