package lifecycle

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/rider"
	"github.com/branchyard/branchyard/internal/worker/seen"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Checking ahead
//
// A run that lacks the turn may check on a branch that also has the changes which are to land first. That branch never
// commits. The invariant is: its verdict, good or bad, counts only on a real check's branch that shows the same to all
// that the check saw, under the same settings. Asking records those reads there, so the leader validates them as ever.
// Whatever else happens ahead costs only time.

// An earlyResult is that of a check which was made ahead.
type earlyResult struct {
	argv    []string
	under   *pb.CheckedUnder
	record  *seen.Record // nil if the result cannot be used
	written branch.Spill
	verdict error
}

// errMissed means that an early result does not hold for what would land.
var errMissed = errors.New("the check runs again, because the one that was made ahead does not hold for what would land")

func (e *earlyResult) drop() {
	if e.written != nil {
		_ = e.written.Close() // it is a temporary file
	}
	*e = earlyResult{}
}

// checkAhead replaces an early result. It fails only if the run cannot go on with its work.
func (s *session) checkAhead(first check, ahead *pb.Ahead, early *earlyResult) error {
	early.drop()
	defer s.watch.pause()()
	c := s.newCheck(s, first)
	c.willRepair.Store(true) // so that it never holds what it reads
	end, err := c.startCheck(s, branch.Guard{})
	if err != nil {
		return err
	}
	defer end()
	if err = branch.PutUnder(c.branch, s.effects, ahead.Cargoes); err == nil {
		s.notice("checking ahead, on top of %d other runs", len(ahead.Cargoes))
		s.rider.Load(c.ctx, s.branch, false)
		endReports := s.rider.Report(c.ctx, c.branch, c.stop)
		err = c.runObserved(first, s.branch)
		err = c.because(cmp.Or(endReports(), err))
	}
	if _, ended := errors.AsType[*over](err); ended || s.ctx.Err() != nil {
		return s.because(err)
	} else if errors.Is(err, rider.ErrTooSoon) {
		s.notice("the check was stopped, because the runs ahead have changed")
		return nil
	}
	s.rider.WentAhead(c.branch, err == nil)
	*early = earlyResult{argv: first.argv, under: s.checkedUnder, verdict: err}
	// A limit that it met may be the others' doing, whatever it saw.
	if failed, ok := errors.AsType[*ending](err); err == nil || ok && failed.reason == api.ReasonCheckFailed && c.unanswered.Load() == nil {
		early.record, early.written = c.recordCheck()
	}
	return nil
}

// runObserved is setUpAndCheck, with all that it sees kept.
func (s *session) runObserved(c check, from *branch.Branch) error {
	if _, err := s.newCheckoutSocket(); err != nil {
		return err
	}
	s.checkout.Observe()
	err := s.setUpAndCheck(c, from)
	if s.checkout.EndInnerObservations(); s.repository != nil && s.repository.Used() {
		s.checkout.SeeHistory()
	}
	return err
}

// recordCheck returns no record if it cannot make one. The check then runs again at its turn.
func (s *session) recordCheck() (*seen.Record, branch.Spill) {
	record, err := seen.Take(s.checkout)
	if err != nil || record == nil {
		return nil, nil
	}
	written, err := s.machine.NewSpill()
	if err != nil {
		return nil, nil
	} else if record.SaveWrites(s.checkout, io.NewOffsetWriter(written, 0)) != nil {
		return nil, written
	}
	return record, written
}

// checkOrReplay runs a check, unless an early result stands for it. It reports whether a later check could be made ahead.
func (s *session) checkOrReplay(c check, from *branch.Branch, early *earlyResult) (replayable bool, err error) {
	defer early.drop()
	if early.argv == nil {
		endReports := s.rider.Report(s.ctx, s.branch, s.stop)
		err = s.runObserved(c, from)
		if err = cmp.Or(endReports(), err); err != nil {
			return false, err
		}
		observed, err := s.checkout.Observed()
		return err == nil && !observed.Partial, err
	}
	if early.record == nil || !slices.Equal(early.argv, c.argv) || !early.under.EqualVT(s.checkedUnder) {
		return false, errMissed
	}
	if _, err := s.newCheckoutSocket(); err != nil {
		return false, err
	}
	if holds, _, err := early.record.HoldsOn(s.checkout); !holds || err != nil {
		return false, errMissed // a branch that has failed says why by itself
	} else if early.verdict != nil {
		return true, early.verdict
	}
	if early.record.Redo(s.checkout, io.NewSectionReader(early.written, 0, early.record.WrittenBytes())) != nil {
		return false, errMissed
	}
	return true, nil
}
