package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// tenantOf returns the tenant that a run is for, or "" for the caller's own.
// Changes that the operator applies keep theirs, and so does a snapshot.
func (g *gateway) tenantOf(who *caller, spec *api.RunSpec) (string, error) {
	source := cmp.Or(spec.Apply.GetRun(), spec.FromSnapshot)
	if !who.operator || spec.Tenant != "" || source == "" {
		return spec.Tenant, nil
	}
	live, index, err := g.LiveRun(g.contact.soon(), who.tenant, source, false)
	if err != nil || live != nil {
		return live.GetTenant(), err
	}
	end, _, err := g.StoredEnd(who.tenant, source, index)
	return end.GetReceipt().GetTenant(), err
}

// diffKept compares the changes that a run kept with the snapshot that it made them on.
func (g *gateway) diffKept(ctx context.Context, who *caller, end *pb.End, within string, values bool, stream diffStream) error {
	if end.Receipt.Reason == api.ReasonSnapshot {
		return invalid("%q is a snapshot: make a dry run from it, and diff that", end.Receipt.Id)
	}
	if end.Collected && end.Receipt.ChangesKept {
		return storeclient.ErrCollected
	} else if end.KeptChanges == nil {
		return notFound("run %q did not commit, and kept no changes", end.Receipt.Id)
	}
	if err := makeRoom(ctx, end.KeptChanges.Size); err != nil {
		return err
	}
	data, err := patiently(ctx, func(ctx context.Context) ([]byte, error) {
		return g.stores.RunBody(ctx, who.tenant, end.Receipt.Id, end.KeptChanges)
	})
	var kept pb.Kept
	if err := cmp.Or(err, kept.UnmarshalVT(pb.KeptMessage(data))); err != nil {
		return err
	}
	defer g.pin(who, kept.Fork, 0)()
	former := map[*pb.Mutation]*pb.Dropped{}
	for _, dropped := range kept.Dropped {
		if kept.Mutations = append(kept.Mutations, dropped.Changes...); dropped.Before != nil {
			former[dropped.Changes[0]] = dropped
		} else if stream.whole && len(dropped.Changes) == 0 {
			return errContentNotKept
		}
	}
	for _, m := range kept.Mutations {
		if kind := changeKind(who, end.Receipt.Owner(), m); values && kind != "" && m.Op > pb.Mutation_DELETE_FILE {
			change := &api.Change{Kind: kind, Key: api.QuotePath(m.Key), Amount: m.Amount, Value: m.Value, ValueSize: uint64(len(m.Value))}
			if err := stream.Send(&api.FileDiff{Value: change}); err != nil {
				return err
			}
		}
	}
	changes := slices.DeleteFunc(kept.Mutations, func(m *pb.Mutation) bool {
		return m.Op > pb.Mutation_DELETE_FILE || !access.Within(m.Key, within) || !who.rules.CanRead(m.Key)
	})
	slices.SortFunc(changes, func(a, b *pb.Mutation) int { return cmp.Compare(a.Key, b.Key) })
	fork := g.stores.At(who.tenant, kept.Fork)
	for group := range slices.Chunk(changes, diffGroup) {
		paths := make([]string, len(group))
		for i, m := range group {
			paths[i] = m.Key
		}
		old, err := lookup(ctx, fork, paths, true)
		for i := 0; i < len(group) && err == nil; i++ {
			if dropped := former[group[i]]; dropped != nil {
				err = stream.sendDropped(dropped)
				continue
			}
			var diff *api.FileDiff
			if diff, err = diffMutation(ctx, fork, old[i], group[i]); err == nil {
				err = stream.Send(diff)
			}
			if err == nil && stream.whole && diff.DataOmitted {
				err = stream.sendKept(ctx, fork, old[i], group[i])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func diffMutation(ctx context.Context, fork storeclient.Snapshot, old *pb.Entry, m *pb.Mutation) (diff *api.FileDiff, err error) {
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

var errContentNotKept = invalid("a conflict dropped some of the run's changes, and only their names were kept")

// sendDropped sends the diff of a dropped change to a file, which has both of its sides.
func (s diffStream) sendDropped(dropped *pb.Dropped) error {
	before, after := dropped.Before, dropped.Changes[0]
	diff := &api.FileDiff{Path: api.QuotePath(dropped.Name), ForkGone: dropped.Fork == 0}
	if diff.DataOmitted = !before.HasContent() || !after.HasContent(); diff.DataOmitted && s.whole {
		return errContentNotKept
	}
	diff.DataOmitted = diff.DataOmitted || max(before.Body.GetSize(), after.Body.GetSize()) > maxDiffSide
	side := func(m *pb.Mutation) *api.File {
		if m.Op == pb.Mutation_DELETE_FILE {
			return nil
		}
		file := &api.File{Entry: &api.Entry{Path: diff.Path, Mode: m.Mode, Size: m.Body.GetSize()}}
		if !diff.DataOmitted {
			file.Data = m.Body.GetInline()
		}
		return file
	}
	diff.Before, diff.After = side(before), side(after)
	if err := s.Send(diff); err != nil || !s.whole || !diff.DataOmitted {
		return err
	}
	return cmp.Or(s.sendParts(before.Body.GetInline()), s.sendParts(after.Body.GetInline()))
}
