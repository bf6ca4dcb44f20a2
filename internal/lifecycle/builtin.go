package lifecycle

import (
	"github.com/branchyard/branchyard/internal/branch"
	"github.com/branchyard/branchyard/internal/builtin"
	"github.com/branchyard/branchyard/internal/pb"
)

// runBuiltin runs the agent of a run that has no program of its own.
func (s *session) runBuiltin() error {
	s.result.Reset()
	defer s.repay()
	job := &builtin.Job{
		Branch: s.branch, History: s.host.Stores, Run: s.spec.Id, Tenant: s.tenant, Operator: s.request.Operator,
		Index: s.attempt.Load().index, Stdout: &s.result, Borrow: s.borrow,
		Fork: func(version uint64) *branch.Branch { return s.look(s.ctx, version) },
	}
	if !s.spec.DryRun && !s.NeedsSandbox() { // a check has to see all that lands
		job.LogChunk = s.logChunk
	}
	switch {
	case s.spec.Apply != nil:
		defer func() { s.inheritedMessage = job.Message }()
		return job.Apply(s.ctx, s.spec.Apply)
	case s.spec.Revert != nil:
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

// logChunk logs a branch's changes to files, for the run's commit to publish. A chunk cannot be taken back,
// so from then on the attempt is the run's last, as an import's is.
func (s *session) logChunk(b *branch.Branch) error {
	defer s.watch.pause()()
	effects, err := b.Seal()
	if err != nil {
		return err
	}
	uploads, err := s.placeContents(effects, false)
	if err != nil {
		return err
	}
	chunk := &pb.AddChunk{Number: s.chunks.Load(), Fork: effects.Fork, Mutations: effects.Mutations}
	response, err := s.stageAndCall(s.ctx, uploads, &chunk.Proofs, func() {}, &pb.Request{Call: &pb.Request_AddChunk{AddChunk: chunk}})
	s.staged = staging{} // those bodies are the chunk's now, even if others have the same bytes
	if err != nil {
		return err
	} else if response.Status == pb.Response_CONFLICT {
		s.stop(&branch.Conflict{Stale: response.Stale})
		return s.because(nil)
	}
	s.chunks.Add(1)
	return nil
}
