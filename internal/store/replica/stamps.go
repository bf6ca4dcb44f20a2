package replica

import (
	"errors"
	"fmt"
	"slices"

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

// rememberedTerms bounds what every saved position carries.
const rememberedTerms = 32

// noteTerm follows a change of the index and the stamp to a batch's.
func (p *position) noteTerm() {
	var start, last uint64
	if p.stamp != 0 {
		start = p.stamp - p.index
	}
	if len(p.terms) > 0 {
		last = p.terms[len(p.terms)-1].Start
	}
	if start != last {
		p.terms = slices.Concat(p.terms[max(0, len(p.terms)+1-rememberedTerms):], []*pb.StampedTerm{{Index: p.index, Start: start}})
	}
}

// lacks reports whether the log that led to p is known not to have the last batch of an earlier position.
func (p *position) lacks(earlier *position) bool {
	if earlier.stamp == 0 || len(earlier.terms) == 0 {
		return false
	}
	for _, term := range slices.Backward(p.terms) {
		if term.Index <= earlier.index {
			return term.Start != earlier.terms[len(earlier.terms)-1].Start
		}
	}
	return false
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
