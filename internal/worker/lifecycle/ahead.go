package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/seen"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Checking ahead
//
// A run that lacks the turn may check on a branch that also has the changes which are to land first. That branch never
// commits. The invariant is: it counts only if it passed and left nothing that lands, and only on a real check's branch
// that shows the same to all that it saw, under the same settings. Asking records those reads there, so the leader
// validates them as ever. Whatever else happens ahead costs only time.

// An earlyResult is that of a check which has passed ahead.
type earlyResult struct {
	argv   []string
	under  *pb.CheckedUnder
	record *seen.Record // nil if the result cannot be used
	// missed says that the last such result of a batch was of no use.
	missed bool
}

// errMissed means that an early result does not hold for what would land.
var errMissed = errors.New("the check runs again, because the one that was made ahead does not hold for what would land")

func (e *earlyResult) drop() { *e = earlyResult{} }

// checkWithOthers makes the check that the train has asked for. It fails only if the run cannot go on with its work.
func (s *session) checkWithOthers(checks []check, ahead *pb.Ahead, early *earlyResult, staged func()) error {
	defer s.watch.pause()()
	first := checks[0]
	if err := s.checkOwnReads(first); err != nil {
		return err
	}
	ahead.Misfit = ahead.Misfit || len(ahead.Passengers) > 0 && !s.mayShare(checks) // the settings have changed
	c := s.newCheck(s, first)
	c.willRepair.Store(true) // so that it never holds what it reads
	c.withOthers = func(ctx context.Context, world branch.World, guard branch.Guard) (*branch.Branch, error) {
		return branch.WithOthers(ctx, world, guard, s.branch, ahead)
	}
	end, err := c.startCheck(branch.Guard{}, c.withOthers)
	if err != nil {
		early.drop()
		result, err := s.resultOf(c, ahead, err)
		s.rider.Ended(nil, result, "")
		return err
	}
	defer end()
	if s.rider.HasTurn() {
		return s.checkBatch(c, first, ahead, early, staged)
	}
	return s.checkAhead(c, first, ahead, early)
}

// checkOwnReads returns a conflict if the agent's have gone stale, since a check would then be wasted.
func (s *session) checkOwnReads(first check) error {
	end, err := s.newCheck(s, first).startCheck(branch.Guard{}, s.branch.ForCheck)
	if err == nil {
		end()
	}
	return err
}

// checkAhead replaces an early result, or makes a probe. c is the check's session.
func (s *session) checkAhead(c *session, first check, ahead *pb.Ahead, early *earlyResult) error {
	early.drop()
	switch others := len(ahead.Passengers); {
	case ahead.Probe:
		s.notice("checking on the head, with %d other runs, to find which are bad", others)
	case others > 0:
		s.notice("checking ahead in a batch with %d other runs, on top of %d more", others, len(ahead.Cargoes))
	default:
		s.notice("checking ahead, on top of %d other runs", len(ahead.Cargoes))
	}
	s.rider.Load(c.ctx, false)
	verdict := c.because(c.runReported(first, s.branch))
	result, err := s.resultOf(c, ahead, verdict)
	s.rider.Ended(c.branch, result, outputOf(verdict))
	if err != nil || ahead.Probe || result != pb.Turn_WENT_WELL {
		return err
	}
	*early = earlyResult{argv: first.argv, under: s.checkedUnder}
	early.record, _ = seen.TakeLast(c.checkout) // without one, the check runs again at its turn
	return nil
}

// runReported is runObserved, while the leader hears what the check reads.
func (s *session) runReported(c check, from *branch.Branch) error {
	done, err := s.awaitRoomBeside()
	if err != nil {
		return err
	}
	defer done()
	endReports := s.rider.Report(s.ctx, s.branch, s.stop)
	err = s.runObserved(c, from)
	return cmp.Or(endReports(), err)
}

// runObserved is setUpAndCheck, with all that it sees kept.
func (s *session) runObserved(c check, from *branch.Branch) error {
	if _, err := s.newCheckoutSocket(); err != nil {
		return err
	}
	s.checkout.Observe()
	s.spending.checksBegun++
	err := s.setUpAndCheck(c, from)
	if s.checkout.EndInnerObservations(); s.repository != nil && s.repository.Used() {
		s.checkout.SeeHistory()
	}
	return err
}

// checkOrReplay runs a check, unless an early result stands for it. It reports whether a later check could be made ahead.
func (s *session) checkOrReplay(c check, from *branch.Branch, early *earlyResult) (replayable bool, err error) {
	defer early.drop()
	if early.argv == nil {
		if err = s.runReported(c, from); err != nil {
			return false, err
		}
		_, isAll, errLitter := s.checkout.Litter()
		observed, err := s.checkout.Observed()
		return err == nil && isAll && !observed.Partial, cmp.Or(errLitter, err)
	}
	if early.record == nil || !slices.Equal(early.argv, c.argv) || !early.under.EqualVT(s.checkedUnder) {
		return false, errMissed
	}
	if _, err := s.newCheckoutSocket(); err != nil {
		return false, err
	}
	if holds, _, err := early.record.HoldsOn(s.checkout); !holds || err != nil {
		return false, errMissed // a branch that has failed says why by itself
	}
	return true, early.record.Redo(s.checkout, nil)
}
