package gateway

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	maxDiffSide = 8 << 20
	diffGroup   = 256 // paths looked up at once
)

func (g *gateway) Diff(ctx context.Context, request *api.DiffRequest, to *connect.ServerStream[api.FileDiff]) error {
	who, stream := callerOf(ctx), diffStream{to, request.Whole}
	transfers := &g.quotas.of(who.owner()).transfers
	if err := transfers.enter(); err != nil {
		return err
	}
	defer transfers.leave()
	within, err := parsePath(request.Path)
	if err != nil {
		return err
	}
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
			return g.diffKept(ctx, who, end, within, request.Values, stream)
		}
		version = end.Receipt.Version
	} else if _, err := g.viewAt(ctx, &version); err != nil {
		return err
	}
	defer g.pin(who, version-1, 0)()
	before, after := g.stores.At(who.tenant, version-1), g.stores.At(who.tenant, version)
	end, err := patiently(ctx, after.Commit)
	if err != nil {
		return err
	}
	files, _, err := g.changedFiles(ctx, who, end, false)
	if err != nil {
		return err
	}
	files = slices.DeleteFunc(files, func(file changedFile) bool { return !access.Within(file.path, within) })
	for group := range slices.Chunk(files, diffGroup) {
		if err := diffFiles(ctx, before, after, group, stream); err != nil {
			return err
		}
	}
	return nil
}

func diffFiles(ctx context.Context, before, after storeclient.Snapshot, files []changedFile, stream diffStream) error {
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
		} else if !stream.whole || !diff.DataOmitted {
			continue
		}
		if err := stream.sendStored(ctx, before, path, old[i]); err != nil {
			return err
		}
		if err := stream.sendStored(ctx, after, path, current[i]); err != nil {
			return err
		}
	}
	return nil
}

func diffSide(ctx context.Context, s storeclient.Snapshot, path string, entry *pb.Entry, omitData bool) (side *api.File, err error) {
	if entry.Kind != pb.Entry_FILE {
		return nil, nil
	}
	side = &api.File{Entry: publicEntry(path, entry)}
	if !omitData {
		side.Data, err = content(ctx, s, path, entry)
	}
	return side, err
}
