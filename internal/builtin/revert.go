package builtin

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/branch"
	"github.com/branchyard/branchyard/internal/limits"
	"github.com/branchyard/branchyard/internal/pb"
)

// Revert undoes one commit, or a tenant's commits after a version, newest first. A file or context key
// must be as the commit left it, or the undoing must merge under the file's rule. Increments are subtracted.
// Messages and policy changes stay, and the output says so.
func (j *Job) Revert(ctx context.Context, revert *api.Revert) error {
	versions, err := j.versionsToRevert(ctx, revert)
	if err != nil {
		return err
	}
	var diverged Diverged
	for _, version := range slices.Backward(versions) {
		for end, err := range j.History.Commits(ctx, j.Tenant.Name, version, version) {
			if err == nil {
				err = j.undoCommit(ctx, end, &diverged)
			}
			if err != nil {
				return err
			}
		}
	}
	return diverged.orNil()
}

func (j *Job) versionsToRevert(ctx context.Context, revert *api.Revert) (versions []uint64, err error) {
	if revert.Run != "" {
		end, err := j.ended(ctx, revert.Run)
		if err != nil {
			return nil, err
		}
		if end.Receipt.Outcome != api.Committed {
			return nil, fmt.Errorf("run %q was %s, so it left nothing to revert", revert.Run, end.Receipt.Outcome)
		}
		return []uint64{end.Receipt.Version}, nil
	}
	if revert.Tenant != j.Tenant.Name && !j.Operator {
		return nil, fmt.Errorf("%w: only the operator may revert another tenant's commits", branch.ErrForbidden)
	}
	if head := j.Branch.Version(); revert.Since < head {
		for end, err := range j.History.Commits(ctx, j.Tenant.Name, revert.Since+1, head) {
			if err != nil {
				return nil, err
			}
			if end.Receipt.Tenant != revert.Tenant {
				continue
			}
			versions = append(versions, end.Receipt.Version)
			if err := limits.Check("the number of commits to revert", int64(len(versions)), limits.CommitPaths); err != nil {
				return nil, err
			}
		}
	}
	if len(versions) == 0 {
		return nil, fmt.Errorf("tenant %s has no commits after version %d", revert.Tenant, revert.Since)
	}
	return versions, nil
}

func (j *Job) undoCommit(ctx context.Context, end *pb.End, diverged *Diverged) error {
	version := end.Receipt.Version
	before, after := j.Fork(version-1), j.Fork(version)
	defer before.Close()
	defer after.Close()
	if end.Commit.Policy != nil {
		fmt.Fprintf(j.Stdout, "The policy that version %d set stays; use `branchyard policy set` to change it.\n", version)
	}
	var mutations []*pb.Mutation
	for m, err := range j.History.Mutations(ctx, j.Tenant.Name, end) {
		if err != nil {
			return err
		}
		mutations = append(mutations, &pb.Mutation{Op: m.Op, Key: m.Key, Amount: m.Amount})
		if err := limits.Check("the number of changes to revert", int64(len(mutations)), 2*limits.CommitPaths); err != nil {
			return err
		}
	}
	slices.Reverse(mutations)
	for i, m := range mutations {
		if i%prefetchGroup == 0 {
			prefetch(mutations[i:min(i+prefetchGroup, len(mutations))], before, after, j.Branch)
		}
		var err error
		switch m.Op {
		case pb.Mutation_PUT_FILE, pb.Mutation_EDIT_FILE, pb.Mutation_DELETE_FILE:
			err = diverged.note(m.Key, j.undoFile(before, after, m.Key))
		case pb.Mutation_PUT_CONTEXT, pb.Mutation_DELETE_CONTEXT:
			err = diverged.note("context:"+m.Key, j.undoContext(before, after, m.Key))
		case pb.Mutation_ADD_COUNTER:
			err = j.subtract(m.Key, m.Amount)
		case pb.Mutation_SEND, pb.Mutation_RECEIVE:
			fmt.Fprintf(j.Stdout, "What version %d did to the mailbox %q stays.\n", version, m.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (j *Job) undoFile(before, after *branch.Branch, path string) error {
	old, err := blobAt(before, path)
	if err != nil {
		return err
	}
	committed, err := blobAt(after, path)
	if err != nil {
		return err
	}
	return j.Branch.Transplant(path, committed, old)
}

func (j *Job) undoContext(before, after *branch.Branch, key string) error {
	var values [3][]byte
	var found [3]bool
	for i, b := range []*branch.Branch{before, after, j.Branch} {
		var err error
		if values[i], found[i], err = b.ContextGet(key); err != nil {
			return err
		}
	}
	switch {
	case found[1] != found[2] || !bytes.Equal(values[1], values[2]):
		return branch.ErrDiverged
	case found[0]:
		return j.Branch.ContextPut(key, values[0])
	}
	return j.Branch.ContextDelete(key)
}

func (j *Job) subtract(key string, amount int64) error {
	if amount == math.MinInt64 { // it has no negative
		if err := j.Branch.CounterAdd(key, 1); err != nil {
			return err
		}
		amount++
	}
	return j.Branch.CounterAdd(key, -amount)
}
