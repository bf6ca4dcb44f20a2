package builtin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Revert undoes one commit, or a tenant's commits after a version, newest first, passing over those that are
// undone already. A file or context key must be as the commit left it, or the undoing must merge under the
// file's rule. Increments are subtracted. Messages and policy changes stay, and the output says so.
func (j *Job) Revert(ctx context.Context, revert *api.Revert) error {
	versions, err := j.versionsToRevert(ctx, revert)
	if err != nil {
		return err
	}
	u := &undoer{Job: j, ctx: ctx}
	u.bulk = bulk{undoer: u, start: j.History.At(j.Tenant.Name, versions[0]-1), head: j.Branch.Version(), chosen: map[uint64]map[int][]bool{}}
	u.bulk.touched = sync.OnceValues(func() ([]keys.Key, error) { return u.touchedBy(versions) })
	unmarked, err := j.unmarkedReverts(ctx, versions[0])
	if err != nil {
		return err
	}
	var skipped error
	undone := false
	for _, version := range slices.Backward(versions) {
		switch err := j.claimRevert(version, unmarked); {
		case errors.Is(err, ErrAlreadyDone):
			skipped = err
			continue
		case err != nil:
			return err
		case !undone:
			if err := j.Pin(versions[0] - 1); err != nil {
				return err
			}
		}
		undone = true
		if err := u.undoCommit(version); err != nil {
			return err
		}
	}
	if !undone {
		return skipped
	} else if len(u.bulk.chosen) > 0 {
		j.LogBulk = u.bulk.log
	}
	return u.diverged.orNil()
}

// revertMessage is worded as git's own.
func revertMessage(undone *api.Receipt) string {
	const longestSubject = 200
	subject, _, _ := strings.Cut(strings.TrimSpace(undone.Message), "\n")
	if subject == "" {
		return "Revert run " + undone.Id
	}
	return fmt.Sprintf("Revert \"%.*s\"\n\nThis reverts run %s.", longestSubject, subject, undone.Id)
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
		j.Message = revertMessage(end.Receipt)
		return []uint64{end.Receipt.Version}, nil
	}
	j.Message = fmt.Sprintf("Revert the commits of tenant %s since version %d", revert.Tenant, revert.Since)
	if revert.Tenant != j.Tenant.Name && !j.Operator {
		return nil, fmt.Errorf("%w: only the operator may revert another tenant's commits", branch.ErrForbidden)
	}
	if err := j.Branch.ReadCommitsOf(revert.Tenant); err != nil {
		return nil, err
	}
	if head := j.Branch.Version(); revert.Since < head {
		for end, err := range j.History.Commits(ctx, j.Tenant.Name, revert.Since+1, head) {
			if err != nil {
				return nil, err
			}
			if ownerOf(end) != revert.Tenant || end.Receipt.Bookkeeping {
				continue
			}
			if cancels, err := j.cancelsLast(ctx, end, versions); err != nil {
				return nil, err
			} else if cancels {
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

// An undoer is one attempt at a revert.
type undoer struct {
	*Job
	ctx      context.Context
	diverged Diverged
	bulk     bulk
	// The workspace on either side of the commit in hand.
	before, after branch.Snapshot
}

func (u *undoer) commitAt(version uint64) (*pb.End, error) {
	for end, err := range u.History.Commits(u.ctx, u.Tenant.Name, version, version) {
		return end, err
	}
	return nil, fmt.Errorf("the history has no version %d", version)
}

// undoCommit goes through the commit again for each step, because an import's list of changes may not fit in memory.
func (u *undoer) undoCommit(version uint64) error {
	end, err := u.commitAt(version)
	if err != nil {
		return err
	}
	u.before, u.after = u.History.At(u.Tenant.Name, version-1), u.History.At(u.Tenant.Name, version)
	if end.Commit.Policy != nil {
		fmt.Fprintf(u.Stdout, "The policy that version %d set stays; use `branchyard policy set` to change it.\n", version)
	}
	projects := u.newProjects(u.ctx, u.after)
	for m, err := range u.History.Mutations(u.ctx, u.Tenant.Name, end) {
		if err != nil {
			return err
		} else if path := m.Key; changesFile(m) {
			projects.add(m, func([]byte) ([]byte, error) { return projects.read(u.before, path) })
		} else if err := u.undoValue(version, m); err != nil {
			return err
		}
	}
	if err := cmp.Or(projects.judge(&u.diverged), u.forgetUnnoted(end)); err != nil {
		return err
	}
	return u.eachGroup(end, func(group int, paths []string) error { return u.undoFiles(version, group, paths) })
}

// eachGroup numbers a commit's files in groups. Its new files come first, since they may stand where others come back.
func (u *undoer) eachGroup(end *pb.End, do func(group int, paths []string) error) error {
	var paths []string
	group := 0
	for _, creations := range []bool{true, false} {
		for m, err := range u.History.Mutations(u.ctx, u.Tenant.Name, end) {
			if err != nil {
				return err
			} else if m.Creates == creations && changesFile(m) {
				paths = append(paths, m.Key)
			}
			if len(paths) == lookupGroup {
				if err := do(group, paths); err != nil {
					return err
				}
				group, paths = group+1, nil
			}
		}
	}
	if len(paths) == 0 {
		return nil
	}
	return do(group, paths)
}

func (u *undoer) undoFiles(version uint64, group int, paths []string) error {
	old, err := u.before.Lookup(u.ctx, paths, true)
	if err != nil {
		return err
	}
	committed, err := u.after.Lookup(u.ctx, paths, false)
	if err != nil {
		return err
	}
	taken, err := u.bulk.choose(version, group, paths, old, committed)
	if err != nil {
		return err
	}
	if slices.Contains(taken, false) {
		branch.FS{Branch: u.Branch}.Prefetch(slices.Clone(paths))
	}
	for i, path := range paths {
		if taken[i] {
			continue
		}
		err := u.Branch.Undo(path, branch.Stored(u.after, path, committed[i]), branch.Stored(u.before, path, old[i]))
		if err := u.diverged.note(path, err); err != nil {
			return err
		}
	}
	return nil
}

func (u *undoer) undoValue(version uint64, m *pb.Mutation) error {
	switch m.Op {
	case pb.Mutation_PUT_CONTEXT, pb.Mutation_DELETE_CONTEXT:
		return u.diverged.note("context:"+m.Key, u.undoContext(m))
	case pb.Mutation_ADD_COUNTER:
		return u.subtract(m.Key, m.Amount)
	case pb.Mutation_SEND, pb.Mutation_RECEIVE:
		fmt.Fprintf(u.Stdout, "What version %d did to the mailbox %q stays.\n", version, m.Key)
	}
	return nil
}

func (u *undoer) undoContext(m *pb.Mutation) error {
	if isGitHistory(m) || strings.HasPrefix(m.Key, access.GitMirrored) { // an import stays in the history once it is undone
		return nil
	}
	old, existed, err := u.before.ContextGet(u.ctx, m.Key)
	if err != nil {
		return err
	}
	committed, left, err := u.after.ContextGet(u.ctx, m.Key)
	if err != nil {
		return err
	}
	if isMarker(m) {
		if now, err := u.Branch.Marker(m.Key); err != nil {
			return err
		} else if now != string(committed) {
			return branch.ErrDiverged
		}
		return u.Branch.SetMarker(m.Key, string(old))
	}
	if err := u.expectContext(m.Key, committed, left); err != nil {
		return err
	}
	return u.setContext(m.Key, old, existed)
}

// expectContext returns ErrDiverged unless a context key has this value, or none if it is not to exist.
func (j *Job) expectContext(key string, value []byte, exists bool) error {
	j.Branch.RaiseQuota(1)
	now, found, err := j.Branch.ContextGet(key)
	if err == nil && (found != exists || !bytes.Equal(now, value)) {
		return branch.ErrDiverged
	}
	return err
}

func (j *Job) setContext(key string, value []byte, exists bool) error {
	if exists {
		return j.Branch.ContextPut(key, value)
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
