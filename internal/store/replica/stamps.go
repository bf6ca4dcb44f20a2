package replica

import (
	"errors"
	"fmt"
	"slices"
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
