package store

import (
	"context"
	"time"

	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/store/replica"
)

const indexInterval = time.Second

// index keeps the index of history up with the log, and builds it for data that came without one.
func (s *server) index(ctx context.Context, r *replica.Replica) {
	step := func() (done bool, err error) {
		if !s.ready.Load() || s.room() == disk.Full { // catching up comes first
			return true, nil
		}
		more, err := r.Index()
		return !more, err
	}
	for onBeat(ctx, indexInterval) {
		s.complain("indexing the history", s.pace(ctx, r, true, step))
	}
}
