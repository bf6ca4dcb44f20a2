package builtin

import (
	"bytes"
	"context"
	"slices"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/githistory"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// applyImport makes the changes of an import that a gateway could not land itself, for want of a sandbox to check them in.
// All that the import depends on comes with it, so it needs no permission to apply.
func (j *Job) applyImport(ctx context.Context, encoded []byte) error {
	if err := j.Borrow(int64(len(encoded))); err != nil {
		return err
	}
	kept := &pb.Kept{}
	if err := kept.UnmarshalVT(encoded); err != nil {
		return err
	}
	if err := j.Pin(kept.Fork); err != nil {
		return err
	}
	then := j.Fork(kept.Fork)
	defer then.Close()
	j.Author = kept.Author
	j.Branch.KeepOwnMailboxes(kept.OwnMailboxes)

	var diverged Diverged
	for group := range slices.Chunk(kept.FileReads, lookupGroup) {
		branch.FS{Branch: then}.Prefetch(slices.Clone(group))
		branch.FS{Branch: j.Branch}.Prefetch(slices.Clone(group))
		for _, path := range group {
			if err := diverged.note(path, sameIn(then, j.Branch, path, (*branch.Branch).StoredVersion)); err != nil {
				return err
			}
		}
	}
	for _, prefix := range kept.ContextReads {
		if err := diverged.note("context:"+prefix+"*", sameContext(then, j.Branch, prefix)); err != nil {
			return err
		}
	}
	for _, m := range kept.Mutations {
		if isMarker(m) && isGitHistory(m) {
			if err := j.Branch.SetMarker(m.Key, string(m.Value)); err != nil {
				return err
			}
		}
	}
	return j.redo(ctx, kept, diverged.Names)
}

// sameIn returns branch.ErrDiverged if two branches give different answers about a name.
func sameIn[T comparable](then, now *branch.Branch, name string, ask func(*branch.Branch, string) (T, error)) error {
	before, err := ask(then, name)
	if err != nil {
		return err
	}
	after, err := ask(now, name)
	if err == nil && before != after {
		return branch.ErrDiverged
	}
	return err
}

func sameContext(then, now *branch.Branch, prefix string) error {
	if prefix == githistory.ManifestKey {
		return sameIn(then, now, prefix, (*branch.Branch).Marker)
	}
	before, err := then.ContextList(prefix)
	if err != nil {
		return err
	}
	after, err := now.ContextList(prefix)
	same := func(a, b agent.Pair) bool { return a.Key == b.Key && bytes.Equal(a.Value, b.Value) }
	if err == nil && !slices.EqualFunc(before, after, same) {
		return branch.ErrDiverged
	}
	return err
}
