package lifecycle

import (
	"fmt"
	"sync/atomic"

	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Pins
//
// By itself the leader keeps history only back to the fork of a run's current attempt. Whatever may read an older version,
// now or in a later attempt, pins it first. A pin lasts as long as the run. Kept changes then hold the receipt's fork.

// pinFrom keeps a version and all after it, or as many as are left. It returns the oldest that it keeps.
func (s *session) pinFrom(version uint64) (uint64, error) {
	response, err := s.call(s.ctx, amendment(&pb.Amend{PinnedVersion: &version}))
	return max(version, response.GetHorizon()), err
}

// pin keeps a version. The error is storeclient.ErrCollected if it is too late.
func (s *session) pin(version uint64) error {
	kept, err := s.pinFrom(version)
	if kept > version {
		return fmt.Errorf("version %d: %w", version, storeclient.ErrCollected)
	}
	return err
}

// historyKeeper is pinFrom for a git repository, whose oldest version only rises. It asks the leader once, when there
// is a need.
func (s *session) historyKeeper() func(version uint64) (uint64, error) {
	var oldest atomic.Pointer[uint64]
	return func(version uint64) (uint64, error) {
		if kept := oldest.Load(); kept != nil {
			return max(version, *kept), nil
		} else if !(world{Run: s.Run}).Settings().Collects {
			return version, nil
		}
		kept, err := s.pinFrom(version)
		if err == nil {
			oldest.Store(&kept)
		}
		return kept, err
	}
}
