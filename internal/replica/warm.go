package replica

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/pb"
)

// Warm reads some paths of a cold shard into its cache, and reports whether there was such a shard.
// Reading them in order costs a fraction of what a lookup pays for each miss.
func (r *Replica) Warm() (more bool, err error) {
	for _, s := range r.shards {
		s.mutex.Lock()
		at, from, losses, crowded := s.at.Load(), s.cold, s.current.Losses(), s.current.Crowded()
		s.cold = nil
		s.mutex.Unlock()
		if at == nil || from == nil || crowded {
			continue
		}
		next, err := r.warm(s, from, at.version, losses)
		s.mutex.Lock()
		if s.cold == nil {
			s.cold = next
		}
		s.mutex.Unlock()
		return err == nil, err
	}
	return false, nil
}

func (r *Replica) warm(s *shard, from []byte, version, losses uint64) (next []byte, err error) {
	pieces, err := r.db.NewIter(&pebble.IterOptions{LowerBound: tableKey(s.number, tablePieces), UpperBound: tableKey(s.number, tablePieces+1)})
	if err != nil {
		return nil, err
	}
	visited := 0
	err = r.groups(s, from, spaceKey(s.number, pb.Space_PATHS+1), version, false, func(group []byte, entry *pb.Entry) bool {
		if visited++; visited > stepRows {
			next = bytes.Clone(group)
			return false
		}
		_, path := parseGroup(group)
		n := name{pb.Space_PATHS, path}
		c := newCurrent(n, entry)
		if piece, staged := c.piece(s.number); staged {
			at, _ := seekCommitted(pieces, piece)
			c.locate(at)
		}
		s.offer(n, c, losses)
		return true
	})
	return next, errors.Join(err, pieces.Close())
}
