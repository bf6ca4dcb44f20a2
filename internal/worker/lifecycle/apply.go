package lifecycle

import (
	"cmp"
	"errors"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/builtin"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A run with auto_apply has two parts, each in sessions of its own. It explores as a dry run does, and then applies
// what it kept. To the sequencer both are one attempt, and only the second can meet a conflict.

// explored is what the first part leaves to the second.
type explored struct {
	apply *api.Apply
	work  *work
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

// allIgnored adds what the first part left out to what a branch did.
func (r *Run) allIgnored(ignored branch.Ignored) branch.Ignored {
	if e := r.explored.Load(); e != nil {
		ignored.Files += e.work.ignored.Files
		ignored.Names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(ignored.Names, e.work.ignored.Names))))
	}
	return ignored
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
	if err := s.keep(); err != nil {
		return err
	}
	if err := s.pin(s.effects.Fork); err != nil {
		return err
	}
	if err := s.storeExplored(); err != nil {
		s.notice("the agent will have to run again if this worker is lost: %v", err)
	}
	return s.beginApply()
}

// storeExplored lets a restart of the run begin with the second part.
func (s *session) storeExplored() error {
	all, err := s.save(withoutRest|withoutBranch, nil, nil)
	if err != nil {
		return err
	}
	saved, work := all.Saved, s.work.save()
	saved.Format, saved.Move = newerFormat, &pb.SavedMove{Explored: work.Encoded, Ignored: work.Ignored, IgnoredPaths: work.IgnoredPaths}
	s.Output.flush()
	s.Output.save(saved.Move)
	s.Output.release()
	if s.origin.current == "" { // the restart's request has it all
		saved.Sandbox = nil
	}
	id, serial, err := s.store(saved)
	if err != nil {
		return err
	}
	return s.amend(s.ctx, &pb.Amend{Snapshot: id, SnapshotSerial: serial, ExploredAt: new(s.effects.Fork)})
}

// openExplored returns the progress that storeExplored stored.
func (s *session) openExplored(saved *pb.SavedRun) (*pb.MovingRun, error) {
	kept := &pb.Kept{}
	if err := cmp.Or(kept.UnmarshalVTUnsafe(pb.KeptMessage(saved.Move.Explored)), s.pin(saved.Branch.Version)); err != nil {
		return nil, err
	}
	w, err := s.encodeWork(kept, branch.Ignored{})
	work := w.save()
	work.Ignored, work.IgnoredPaths = saved.Move.Ignored, saved.Move.IgnoredPaths
	return &pb.MovingRun{Saved: saved, Work: work}, err
}

// resumeExplored goes on with the second part, once that progress is loaded.
func (s *session) resumeExplored(move *pb.SavedMove) error {
	s.origin.current = s.spec.FromSnapshot
	s.Output.repeat(move)
	s.notice("the agent had finished, so its changes are applied")
	return s.beginApply()
}

// beginApply has the next session apply the run's work. It starts at the head, and has a time limit of its own.
func (s *session) beginApply() error {
	response, err := s.call(s.ctx, &pb.Request{Call: &pb.Request_Check{Check: &pb.Check{LacksSandbox: true}}})
	if err != nil {
		return err
	}
	next := *s.attempt.Load()
	next.head, next.handed = max(response.Head, s.branch.Version()), nil
	s.attempt.Store(&next)
	apply := s.spec.AutoApply.CloneVT()
	apply.Run = s.spec.Id
	s.explored.Store(&explored{apply, s.work})
	return errAgain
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
