package lifecycle

import (
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/builtin"
)

// runBuiltin runs the agent of a run that has no program of its own.
func (s *session) runBuiltin() error {
	s.result.Reset()
	defer s.repay()
	job := &builtin.Job{
		Branch: s.branch, History: s.host.Stores, Run: s.spec.Id, Tenant: s.tenant, Operator: s.request.Operator,
		Index: s.attempt.Load().index, Stdout: &s.result, Borrow: s.borrow, Pin: s.pin,
		Fork: func(version uint64) *branch.Branch { return s.look(s.ctx, version) },
	}
	if !s.spec.DryRun && !s.NeedsSandbox() { // a check has to see all that lands
		job.Hold = s.hold
	}
	defer func() {
		if s.appliedReadAt = job.ReadAt; len(job.Undone) > 0 {
			s.undoneEarlier.Store(job.Undone)
		}
	}()
	switch {
	case s.explored.Load() != nil:
		job.Repairs = len(s.spec.RepairCommand) > 0
		return job.ApplyOwn(s.ctx, s.explored.Load().work.encoded, s.spec.AutoApply.Depends)
	case s.spec.Apply != nil:
		job.Repairs = len(s.spec.RepairCommand) > 0
		defer func() {
			s.inheritedMessage = job.Message
			s.author.Store(job.Author)
		}()
		return job.Apply(s.ctx, s.spec.Apply)
	case s.spec.Revert != nil:
		job.Stdout = &masking{secrets: s.Output.secrets, to: &s.result} // it writes whole lines
		defer func() { s.logBulk, s.inheritedMessage = job.LogBulk, job.Message }()
		return job.Revert(s.ctx, s.spec.Revert)
	}
	return job.Effects(s.spec.Effects)
}

// borrow takes from the worker's memory until repay is called, as it is when the run ends.
func (r *Run) borrow(bytes int64) error {
	err := r.host.Memory.For(r.spec.Tenant).Take(bytes)
	if err == nil {
		r.borrowed += bytes
	}
	return err
}

func (r *Run) repay() {
	r.host.Memory.For(r.spec.Tenant).Give(r.borrowed)
	r.borrowed = 0
}
