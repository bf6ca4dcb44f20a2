package gateway

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/edit"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/rope"
	"github.com/branchyard/branchyard/internal/snapshot"
)

const (
	maxDiffSide = 8 << 20
	diffGroup   = 256 // paths looked up at once
)

func (g *gateway) Diff(ctx context.Context, request *api.DiffRequest, stream *connect.ServerStream[api.FileDiff]) error {
	who := callerOf(ctx)
	transfers := &g.quotas.of(who.tenant).transfers
	if err := transfers.enter(); err != nil {
		return err
	}
	defer transfers.leave()
	version := request.Version
	if (request.Id == "") == (version == 0) {
		return invalid("name either a run or a version above 0")
	}
	if request.Id != "" {
		end, live, err := g.findRun(ctx, who, request.Id)
		switch {
		case err != nil:
			return err
		case live != nil:
			return invalid("run %q has not ended yet", request.Id)
		case end.Receipt.Outcome != api.Committed:
			return g.diffKept(ctx, who, end, stream)
		}
		version = end.Receipt.Version
	} else if _, err := g.viewAt(ctx, &version); err != nil {
		return err
	}
	before, after := g.stores.At(who.tenant, version-1), g.stores.At(who.tenant, version)
	end, err := patiently(ctx, after.Commit)
	if err != nil {
		return err
	}
	files, err := g.changedFiles(ctx, who, end)
	if err != nil {
		return err
	}
	for group := range slices.Chunk(files, diffGroup) {
		if err := diffFiles(ctx, before, after, group, stream); err != nil {
			return err
		}
	}
	return nil
}

// A changedFile is the little that is kept of a mutation, since an import has millions.
type changedFile struct {
	path    string
	deleted bool
	edit    *pb.Edit
}

// changedFiles returns those of a commit's files that the caller may read, sorted by path.
func (g *gateway) changedFiles(ctx context.Context, who *caller, end *pb.End) (files []changedFile, err error) {
	mutations := func(ctx context.Context) iter.Seq2[*pb.Mutation, error] {
		return g.stores.Mutations(ctx, who.tenant, end)
	}
	err = patientlyEach(ctx, mutations, func(m *pb.Mutation) error {
		if m.Op <= pb.Mutation_DELETE_FILE && who.rules.CanRead(m.Key) {
			files = append(files, changedFile{m.Key, m.Op == pb.Mutation_DELETE_FILE, m.Edit})
		}
		return nil
	})
	slices.SortFunc(files, func(a, b changedFile) int { return cmp.Compare(a.path, b.path) })
	return files, err
}

func diffFiles(ctx context.Context, before, after snapshot.Snapshot, files []changedFile, stream *connect.ServerStream[api.FileDiff]) error {
	paths := make([]string, len(files))
	for i, file := range files {
		paths[i] = file.path
	}
	old, err := lookup(ctx, before, paths, true)
	if err != nil {
		return err
	}
	current, err := lookup(ctx, after, paths, true)
	if err != nil {
		return err
	}
	for i, path := range paths {
		diff := &api.FileDiff{Path: api.QuotePath(path), DataOmitted: max(old[i].Size, current[i].Size) > maxDiffSide}
		if diff.Before, err = diffSide(ctx, before, path, old[i], diff.DataOmitted); err != nil {
			return err
		}
		if diff.After, err = diffSide(ctx, after, path, current[i], diff.DataOmitted); err != nil {
			return err
		}
		if err := stream.Send(diff); err != nil {
			return err
		}
	}
	return nil
}

func diffSide(ctx context.Context, s snapshot.Snapshot, path string, entry *pb.Entry, omitData bool) (side *api.File, err error) {
	if entry.Kind != pb.Entry_FILE {
		return nil, nil
	}
	side = &api.File{Entry: publicEntry(path, entry)}
	if !omitData {
		side.Data, err = content(ctx, s, path, entry)
	}
	return side, err
}

// diffKept compares the changes that a run kept with the snapshot that it made them on.
func (g *gateway) diffKept(ctx context.Context, who *caller, end *pb.End, stream *connect.ServerStream[api.FileDiff]) error {
	if end.KeptChanges == nil {
		return notFound("run %q did not commit, and kept no changes", end.Receipt.Id)
	}
	data, err := patiently(ctx, func(ctx context.Context) ([]byte, error) {
		return g.stores.RunBody(ctx, who.tenant, end.Receipt.Id, end.KeptChanges)
	})
	var kept pb.Kept
	if err := cmp.Or(err, kept.UnmarshalVT(data)); err != nil {
		return err
	}
	changes := slices.DeleteFunc(kept.Mutations, func(m *pb.Mutation) bool { return m.Op > pb.Mutation_DELETE_FILE })
	slices.SortFunc(changes, func(a, b *pb.Mutation) int { return cmp.Compare(a.Key, b.Key) })
	fork := g.stores.At(who.tenant, kept.Fork)
	for group := range slices.Chunk(changes, diffGroup) {
		paths := make([]string, len(group))
		for i, m := range group {
			paths[i] = m.Key
		}
		old, err := lookup(ctx, fork, paths, true)
		for i := 0; i < len(group) && err == nil; i++ {
			var diff *api.FileDiff
			if diff, err = diffMutation(ctx, fork, old[i], group[i]); err == nil {
				err = stream.Send(diff)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func diffMutation(ctx context.Context, fork snapshot.Snapshot, old *pb.Entry, m *pb.Mutation) (diff *api.FileDiff, err error) {
	diff = &api.FileDiff{Path: api.QuotePath(m.Key), DataOmitted: max(old.Size, m.Body.GetSize()) > maxDiffSide}
	if diff.Before, err = diffSide(ctx, fork, m.Key, old, diff.DataOmitted); err != nil || m.Op == pb.Mutation_DELETE_FILE {
		return diff, err
	}
	diff.After = &api.File{Entry: &api.Entry{Path: diff.Path, Mode: cmp.Or(m.Mode, old.Mode), Size: m.Body.GetSize(), Sha256: m.Body.GetSha256()}}
	if m.Op == pb.Mutation_EDIT_FILE {
		diff.After.Entry.Size = edit.Size(m.Edit)
	}
	switch {
	case diff.DataOmitted:
	case m.Op == pb.Mutation_EDIT_FILE:
		var edited rope.Rope
		edited, err = edit.Apply(rope.New(diff.Before.GetData()), m.Edit)
		diff.After.Data = edited.Bytes()
	default:
		diff.After.Data = m.Body.GetInline()
	}
	return diff, err
}
