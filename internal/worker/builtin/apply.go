package builtin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// KeptFormat returns the format in which this build writes and reads some changes.
func KeptFormat(kept *pb.Kept) uint32 {
	if len(kept.Dropped) > 0 {
		return 3
	}
	return 1
}

// CheckMayApply accepts a tenant that may land changes whose reads were not validated.
func CheckMayApply(tenant *api.Tenant) error {
	if tenant.AllowApply {
		return nil
	}
	return fmt.Errorf("%w: apply lands changes whose reads were not validated, and tenant %s may not; "+
		"the operator can allow it with `branchyard tenant set %[2]s --allow-apply`", branch.ErrForbidden, tenant.Name)
}

// Apply makes the changes that an ended run kept. Each file must be as that run found it, or merge under
// its rule, and whatever matches the patterns in Depends must not have changed since that run's fork.
func (j *Job) Apply(ctx context.Context, apply *api.Apply) error {
	if len(apply.Imported) > 0 {
		return j.applyImport(ctx, apply.Imported)
	}
	if err := CheckMayApply(j.Tenant); err != nil && !j.Operator {
		return err
	}
	end, err := j.ended(ctx, apply.Run)
	if err != nil {
		return err
	}
	if owner := end.Receipt.Tenant; owner != j.Tenant.Name {
		return fmt.Errorf("the changes of run %q land as tenant %s; ask again, and name no other", apply.Run, owner)
	}
	if err := j.claim(appliedMarker(end), "applied the changes of run "+apply.Run); err != nil {
		return err
	}
	if err := j.checkUnmarked(ctx, end); err != nil {
		return err
	}
	kept, err := j.kept(ctx, end)
	if err != nil {
		return err
	}
	if kept.Family != "" {
		if err := j.claim(access.FamilyMarker(kept.Family), landedFamily); err != nil {
			return err
		}
	}
	j.Message, j.Author = cmp.Or(end.Receipt.Message, "Apply the changes of run "+apply.Run), end.Receipt.Author
	return j.redoUnlessChanged(ctx, kept, apply.Depends)
}

// ApplyOwn is Apply for the encoded changes of the run itself, which can commit only once.
func (j *Job) ApplyOwn(ctx context.Context, encoded []byte, depends []string) error {
	kept := &pb.Kept{}
	if err := kept.UnmarshalVT(pb.KeptMessage(encoded)); err != nil {
		return err
	}
	return j.redoUnlessChanged(ctx, kept, depends)
}

// redoUnlessChanged is redo, for changes that depend on the files that match some patterns.
func (j *Job) redoUnlessChanged(ctx context.Context, kept *pb.Kept, depends []string) error {
	j.Branch.KeepOwnMailboxes(kept.OwnMailboxes)
	j.ReadAt, j.Undone = kept.AgentsFork(), kept.Undone
	var then *branch.Branch
	if j.ReadAt > 0 {
		then = j.Fork(j.ReadAt)
		defer then.Close()
	}

	var depended []string
	for _, pattern := range depends {
		changed, err := changedMatches(then, j.Branch, pattern)
		if err != nil {
			return err
		}
		depended = append(depended, changed...)
	}
	return j.redo(ctx, kept, depended)
}

// redo makes kept changes on the branch. It fails if any does not fit, or if they depended on names that have changed.
func (j *Job) redo(ctx context.Context, kept *pb.Kept, depended []string) error {
	fork := j.History.At(j.Tenant.Name, kept.Fork)
	files := slices.DeleteFunc(slices.Clone(kept.Mutations), func(m *pb.Mutation) bool { return !changesFile(m) })
	// They are written in the order of their times, on which build tools rely. Removals have none, and stay first.
	slices.SortStableFunc(files, func(a, b *pb.Mutation) int { return cmp.Compare(a.MtimeNs, b.MtimeNs) })
	projects := j.newProjects(ctx, fork)
	for _, m := range files {
		projects.add(m, func(base []byte) ([]byte, error) { return contentAfter(m, base) })
	}
	journals, err := branch.MisfitJournals(j.Branch, kept)
	if err != nil {
		return err
	}
	diverged := Diverged{Names: journals} // the changes that are left out
	if err := projects.judge(&diverged); err != nil {
		return err
	}
	files = slices.DeleteFunc(files, func(m *pb.Mutation) bool { return slices.Contains(diverged.Names, m.Key) })
	for group := range slices.Chunk(files, lookupGroup) {
		if err := j.redoFiles(ctx, fork, kept.Fork, group, &diverged); err != nil {
			return err
		}
	}
	var values Diverged // apart, since a path may look like one of their names
	for _, m := range kept.Mutations {
		if err := values.note("context:"+m.Key, j.redoValue(ctx, fork, m)); err != nil {
			return err
		}
	}
	j.Branch.TieRenames(kept)
	leftOut := append(namesOfPaths(diverged.Names), values.Names...)
	diverged.Names = append(diverged.Names, values.Names...)
	for _, dropped := range kept.Dropped {
		diverged.Names, leftOut = append(diverged.Names, dropped.Name), append(leftOut, branch.NameOfDropped(dropped))
	}
	diverged.Names = distinct(slices.Concat(depended, diverged.Names))
	if len(diverged.Names) == 0 {
		if err := branch.KeepCurrent(j.Branch, kept); err != nil {
			return err
		}
	}
	if j.Repairs {
		if diverged.Stale, err = j.Branch.OweMisfits(kept, distinct(append(namesOfPaths(depended), leftOut...)), leftOut); err != nil {
			return err
		}
	}
	return diverged.orNil()
}

func namesOfPaths(paths []string) (names []string) {
	for _, path := range paths {
		names = append(names, branch.NameOfPath(path))
	}
	return names
}

func distinct(names []string) []string {
	seen := make(map[string]bool, len(names))
	return slices.DeleteFunc(names, func(name string) bool {
		repeated := seen[name]
		seen[name] = true
		return repeated
	})
}

// contentAfter returns what a kept change makes of a file, or nil if it removes it.
func contentAfter(m *pb.Mutation, base []byte) ([]byte, error) {
	switch m.Op {
	case pb.Mutation_DELETE_FILE:
		return nil, nil
	case pb.Mutation_PUT_FILE:
		return append([]byte{}, m.Body.GetInline()...), nil
	}
	edited, err := edit.Apply(rope.New(base), m.Edit)
	return edited.Bytes(), err
}

func (j *Job) kept(ctx context.Context, end *pb.End) (*pb.Kept, error) {
	run := end.Receipt.Id
	if end.Collected && end.Receipt.ChangesKept {
		return nil, fmt.Errorf("run %q is older than the history that the cluster retains, so its changes are gone", run)
	} else if end.KeptChanges == nil {
		return nil, fmt.Errorf("run %q kept no changes: only a dry run does, or one that made some and then exited non-zero, failed a check or lost to conflicts", run)
	}
	if err := j.Borrow(2 * int64(end.KeptChanges.Size)); err != nil { // encoded, and decoded
		return nil, err
	}
	encoded, err := j.History.RunBody(ctx, j.Tenant.Name, run, end.KeptChanges)
	if err != nil {
		return nil, err
	}
	kept := &pb.Kept{}
	if err := kept.UnmarshalVT(pb.KeptMessage(encoded)); err != nil || kept.Format != KeptFormat(kept) {
		return nil, fmt.Errorf("the changes of run %q are in a format that this worker cannot read", run)
	}
	return kept, j.Pin(min(kept.Fork, end.Receipt.Fork)) // the next attempt reads both again
}

// changedMatches returns the matching files that were added, changed or removed between two branches.
// If then is nil, every one was added.
func changedMatches(then, now *branch.Branch, pattern string) (changed []string, err error) {
	var before []branch.Match
	if then != nil {
		if before, err = then.Glob(pattern); err != nil {
			return nil, err
		}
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

func (j *Job) redoValue(ctx context.Context, fork branch.Snapshot, m *pb.Mutation) error {
	if isGitHistory(m) { // which only the import itself changes, since only that depends on the manifest
		return nil
	}
	if isMarker(m) {
		return j.redoMarker(m)
	}
	switch m.Op {
	case pb.Mutation_PUT_CONTEXT, pb.Mutation_DELETE_CONTEXT:
		before, existed, err := fork.ContextGet(ctx, m.Key)
		if err == nil {
			err = j.expectContext(m.Key, before, existed)
		}
		if err != nil {
			return err
		}
		return j.setContext(m.Key, m.Value, m.Op == pb.Mutation_PUT_CONTEXT)
	case pb.Mutation_ADD_COUNTER:
		return j.Branch.CounterAdd(m.Key, m.Amount)
	case pb.Mutation_SEND:
		return j.Branch.Send(api.FullMailbox+m.Key, m.Value)
	case pb.Mutation_RECEIVE:
		return fmt.Errorf("the run received from the mailbox %q, and its messages may have gone to another run since; run it again", m.Key)
	}
	return nil
}

// redoMarker carries a marker over from an apply or a revert that was itself kept, which must not land a second time this way.
func (j *Job) redoMarker(m *pb.Mutation) error {
	if m.Op == pb.Mutation_PUT_CONTEXT {
		return j.claim(m.Key, "made the same changes")
	}
	if by, err := j.Branch.Marker(m.Key); err != nil {
		return err
	} else if by == "" {
		return branch.ErrDiverged
	}
	return j.Branch.SetMarker(m.Key, "")
}

func (j *Job) redoFiles(ctx context.Context, fork branch.Snapshot, forkedAt uint64, group []*pb.Mutation, diverged *Diverged) error {
	paths := make([]string, len(group))
	for i, m := range group {
		paths[i] = m.Key
	}
	found, err := fork.Lookup(ctx, paths, true)
	if err != nil {
		return err
	}
	branch.FS{Branch: j.Branch}.Prefetch(paths)
	for i, m := range group {
		if before := branch.Stored(fork, m.Key, found[i]); m.Op == pb.Mutation_EDIT_FILE {
			err = j.Branch.TransplantEdit(before, m, forkedAt)
		} else {
			err = j.Branch.TransplantPut(before, m, forkedAt)
		}
		if err := diverged.note(m.Key, err); err != nil {
			return err
		}
	}
	return nil
}
