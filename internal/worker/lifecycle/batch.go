package lifecycle

import (
	"errors"
	"slices"

	"github.com/branchyard/branchyard/internal/worker/rider"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Batches
//
// A run that waits offers its commit, and may then land on another run's check. That one makes the check with all of
// their changes, and submits what it read with its own commit. The leader decides the rest: see ledger/batch.go.

// mayShare reports whether the run may be in a batch. An open branch is not, since its caller can take a commit back.
func (s *session) mayShare(checks []check) bool {
	receives := func(m *pb.Mutation) bool { return m.Op == pb.Mutation_RECEIVE }
	return s.currentTenant().CheckBatch > 1 && len(checks) == 1 && checks[0].isRequired() && !s.unbound() && !s.spec.Open &&
		!s.attempt.Load().holds() && s.logBulk == nil && !slices.ContainsFunc(s.effects.Mutations, receives)
}

// offer returns the run's commit, with its bodies staged.
func (s *session) offer(stageAgain bool) (*pb.Submit, error) {
	submit, uploads, err := s.newSubmit()
	if err != nil {
		return nil, err
	} else if stageAgain {
		s.staged = staging{}
	}
	submit.Commit.Searches, submit.Searched = s.branch.Searches()
	submit.CheckedUnder = s.checkedUnder
	submit.Proofs, err = s.stage(s.onOutage(s.ctx, s.leaveSlot), uploads)
	return submit, err
}

// takeSearches uses none of the run's time, since the searches are others'.
func (s *session) takeSearches() (hold bool) {
	defer s.watch.pause()()
	return s.rider.TakeSearches(s.ctx, s.searchSource())
}

// errSearchesMoved means that a batch's searches could not be brought to the head.
var errSearchesMoved = errors.New("a search of the batch's may have changed")

// checkBatch is for a run that has the turn and passengers. c is the check's session.
func (s *session) checkBatch(c *session, first check, ahead *pb.Ahead, early *earlyResult, staged func()) error {
	if early.argv == nil {
		s.notice("checking in a batch with %d other runs", len(ahead.Passengers))
		s.rider.Load(c.ctx, early.missed)
	}
	replayable, err := c.checkOrReplay(first, s.branch, early)
	err = c.because(err)
	if early.missed = errors.Is(err, errMissed); early.missed {
		s.notice("%v", err)
		return nil
	}
	if result, fatal := s.resultOf(c, ahead, err); result != pb.Turn_WENT_WELL {
		s.rider.Ended(c.branch, result, outputOf(err))
		return fatal
	}
	shared, err := c.checkout.Seen()
	if err == nil {
		for _, cargo := range ahead.Passengers {
			shared.Passengers = append(shared.Passengers, &pb.Cargo{Serial: cargo.Serial, Digest: cargo.Digest, Searches: cargo.Searches, Searched: cargo.Searched})
		}
		s.rider.Passed(c.ctx, c.branch, replayable)
		c.watch.pause()
		if err = s.submitWith(shared, staged); !errors.Is(err, errSettingsChanged) && !errors.Is(err, errSearchesMoved) {
			return err
		}
	}
	s.notice("the batch has passed, but can no longer land as it is")
	s.rider.Ended(c.branch, pb.Turn_MISFIT, "")
	return nil
}

func outputOf(verdict error) string {
	if failed, ok := errors.AsType[*ending](verdict); ok && failed.failure != nil {
		return failed.failure.Output
	}
	return ""
}

// resultOf says what came of a check with others' changes. It fails only if the run cannot go on with its work.
func (s *session) resultOf(c *session, ahead *pb.Ahead, verdict error) (pb.Turn_Early, error) {
	_, failed := errors.AsType[*ending](verdict)
	switch _, ended := errors.AsType[*over](verdict); {
	case ended || s.ctx.Err() != nil:
		return pb.Turn_NONE, s.because(verdict)
	case errors.Is(verdict, rider.ErrTooSoon):
		s.notice("the check was stopped, because the other runs have changed")
		return pb.Turn_NONE, nil
	case c.branch == nil || errors.Is(verdict, errSettingsChanged):
		return pb.Turn_MISFIT, nil
	case failed && ahead.Probe && len(ahead.Passengers) == 0:
		return pb.Turn_WENT_BADLY, verdict
	case verdict != nil:
		if len(ahead.Passengers) > 0 {
			s.notice("the batch has failed, perhaps for another run's change, so it is split")
		}
		return pb.Turn_WENT_BADLY, nil
	case len(ahead.Passengers) == 0:
		return pb.Turn_WENT_WELL, nil
	}
	if wrote, err := c.checkout.HasEffects(); wrote || err != nil {
		s.notice("the check has changes of its own to land, so each run of the batch is checked alone")
		return pb.Turn_WROTE, nil //nolint:nilerr // the run's own check meets any error
	}
	return pb.Turn_WENT_WELL, nil
}
