package builtin

import (
	"context"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/branch"
	"github.com/branchyard/branchyard/internal/edit"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/rope"
)

// KeptFormat is the version of pb.Kept that this build writes and reads.
const KeptFormat = 1

// Apply makes the changes that an ended run kept. Each file must be as that run found it, or merge under
// its rule, and whatever matches the patterns in Depends must not have changed since that run's fork.
func (j *Job) Apply(ctx context.Context, apply *api.Apply) error {
	if !j.Tenant.AllowApply && !j.Operator {
		return fmt.Errorf("%w: apply lands changes whose reads were not validated, and tenant %s may not; "+
			"the operator can allow it with `branchyard tenant set %[2]s --allow-apply`", branch.ErrForbidden, j.Tenant.Name)
	}
	kept, err := j.kept(ctx, apply.Run)
	if err != nil {
		return err
	}
	then := j.Fork(kept.Fork)
	defer then.Close()

	var diverged Diverged
	for _, pattern := range apply.Depends {
		changed, err := changedMatches(then, j.Branch, pattern)
		if err != nil {
			return err
		}
		diverged.Names = append(diverged.Names, changed...)
	}
	for group := range slices.Chunk(kept.Mutations, prefetchGroup) {
		prefetch(group, then, j.Branch)
		for _, m := range group {
			if err := diverged.note(m.Key, j.redo(then, m)); err != nil {
				return err
			}
		}
	}
	return diverged.orNil()
}

func (j *Job) kept(ctx context.Context, run string) (*pb.Kept, error) {
	end, err := j.ended(ctx, run)
	if err != nil {
		return nil, err
	}
	if end.Collected && end.Receipt.ChangesKept {
		return nil, fmt.Errorf("run %q is older than the history that the cluster retains, so its changes are gone", run)
	} else if end.KeptChanges == nil {
		return nil, fmt.Errorf("run %q kept no changes: only a dry run does, or one that made some and then exited non-zero, failed a check or lost to conflicts", run)
	}
	encoded, err := j.History.RunBody(ctx, j.Tenant.Name, run, end.KeptChanges)
	if err != nil {
		return nil, err
	}
	kept := &pb.Kept{}
	if err := kept.UnmarshalVT(encoded); err != nil || kept.Format != KeptFormat {
		return nil, fmt.Errorf("the changes of run %q are in a format that this worker cannot read", run)
	}
	return kept, nil
}

// changedMatches returns the matching files that were added, changed or removed between two branches.
func changedMatches(then, now *branch.Branch, pattern string) (changed []string, err error) {
	before, err := then.Glob(pattern)
	if err != nil {
		return nil, err
	}
	after, err := now.Glob(pattern)
	if err != nil {
		return nil, err
	}
	versions := make(map[string]uint64, len(before))
	for _, match := range before {
		versions[match.Path] = match.Version
	}
	for _, match := range after {
		if versions[match.Path] != match.Version {
			changed = append(changed, match.Path)
		}
		delete(versions, match.Path)
	}
	for _, match := range before {
		if _, removed := versions[match.Path]; removed {
			changed = append(changed, match.Path)
		}
	}
	return changed, nil
}

func (j *Job) redo(then *branch.Branch, m *pb.Mutation) error {
	switch m.Op {
	case pb.Mutation_PUT_CONTEXT:
		return j.Branch.ContextPut(m.Key, m.Value)
	case pb.Mutation_DELETE_CONTEXT:
		return j.Branch.ContextDelete(m.Key)
	case pb.Mutation_ADD_COUNTER:
		return j.Branch.CounterAdd(m.Key, m.Amount)
	case pb.Mutation_SEND:
		return j.Branch.Send(api.FullMailbox+m.Key, m.Value)
	case pb.Mutation_RECEIVE:
		return fmt.Errorf("the run received from the mailbox %q, and its messages may have gone to another run since; run it again", m.Key)
	}
	before, err := blobAt(then, m.Key)
	if err != nil {
		return err
	}
	after := branch.Blob{Mode: m.Mode, Data: m.Body.GetInline()}
	if m.Op == pb.Mutation_EDIT_FILE {
		edited, err := edit.Apply(rope.New(before.Data), m.Edit)
		if err != nil {
			return err
		}
		after = branch.Blob{Mode: before.Mode, Data: edited.Bytes()}
	}
	return j.Branch.Transplant(m.Key, before, after)
}
