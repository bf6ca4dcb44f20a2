package lifecycle

import (
	"errors"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Moving to a worker of release 0.5, which takes no work that was set aside, and counts every debt as heard

var errSetAside = errors.New("a worker of release 0.5 would lose the work that it has set aside, so it waits for a newer one")

// needsSetAside reports whether a branch that was closed now would keep only what it has set aside.
func (s *session) needsSetAside() bool {
	if s.work == nil || s.work.empty {
		return false
	} else if s.holdsMoreThanBranch() {
		return true
	}
	own, err := s.copyWork()
	defer s.freeWork(own)
	return err == nil && own.empty
}

// reportOldFiles makes the untold uses of old files a conflict that the caller has yet to hear of.
// After a restart there is no need, since hearing of that pays no debt.
func (o *Open) reportOldFiles(calls *pb.SavedCalls) {
	if b := o.session.branch; b.UsedOld() != nil && !calls.Conflict.GetRestarted() {
		calls.Conflict, calls.Unrepaired, calls.Untold = o.conflict(b.OwedChanges()), true, true
	}
}
