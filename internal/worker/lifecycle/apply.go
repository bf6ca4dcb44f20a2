package lifecycle

import (
	"errors"
	"fmt"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/builtin"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A run with auto_apply has two parts, each in sessions of its own. It explores as a dry run does, and then applies
// what it kept. To the sequencer both are one attempt, and only the second can meet a conflict.

// explored is what the first part leaves to the second.
type explored struct {
	apply   *api.Apply
	kept    []byte // a pb.Kept
	ignored branch.Ignored
}

func (r *Run) exploring() bool { return r.spec.AutoApply != nil && r.explored.Load() == nil }

// dry reports whether the current branch will never be submitted.
func (r *Run) dry() bool { return r.spec.DryRun || r.exploring() }

// applying returns the apply that the run is making, or nil.
func (r *Run) applying() *api.Apply {
	if e := r.explored.Load(); e != nil {
		return e.apply
	}
	return r.spec.Apply
}

// mayAutoApply refuses a run before its agent has been paid for. The agent is the tenant's, even if the operator
// started it.
func (r *Run) mayAutoApply() error {
	if r.spec.AutoApply == nil {
		return nil
	}
	return builtin.CheckMayApply(r.currentTenant())
}

// keepForApply ends the first part, once the branch is sealed.
func (s *session) keepForApply() error {
	holder := &ending{}
	if err := s.keeping(holder); !errors.Is(err, holder) {
		return err
	}
	if err := s.pin(s.effects.Fork); err != nil {
		return err
	}
	// The second part starts at the head, and has a time limit of its own.
	response, err := s.call(s.ctx, &pb.Request{Call: &pb.Request_Check{Check: &pb.Check{LacksSandbox: true}}})
	if err != nil {
		return err
	}
	next := *s.attempt.Load()
	next.head, next.handed = max(response.Head, s.branch.Version()), nil
	s.attempt.Store(&next)
	apply := s.spec.AutoApply.CloneVT()
	apply.Run = s.spec.Id
	s.explored.Store(&explored{apply, holder.kept, holder.ignored})
	return errAgain
}

// withExplored has an aborted ending keep the changes of the first part, if there was one and it keeps no others.
func (r *Run) withExplored(e *ending) *ending {
	explored := r.explored.Load()
	if explored == nil || e.outcome != api.Aborted || e.kept != nil {
		return e
	}
	keeping := *e
	keeping.kept, keeping.ignored = explored.kept, explored.ignored
	keeping.detail += fmt.Sprintf(" Its changes are kept for `branchyard diff %s` and `apply --repair`.", r.spec.Id)
	return &keeping
}

// runApply makes the kept changes, and has the repair command deal with those that no longer fit.
func (s *session) runApply() error {
	if err := s.mayAutoApply(); err != nil {
		return err
	}
	err := s.runBuiltin()
	misfit, diverged := errors.AsType[*builtin.Diverged](err)
	if !diverged || len(misfit.Stale) == 0 {
		return s.agentFailed(err)
	}
	if err := s.nameWinners(misfit.Stale); err != nil {
		return err
	}
	s.branch.KeepGoing()
	s.stale.Store(&misfit.Stale)
	s.misfit = misfit
	s.repairs++
	return s.repairWithCommand(misfit.Stale)
}
