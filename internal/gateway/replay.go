package gateway

import (
	"context"
	"iter"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// A replay reads stepsAhead steps before their turn, each of up to stepFiles files.
	stepsAhead, stepFiles = 16, 64
	// A merged file up to this size is sent whole, which spares the client keeping it.
	maxWholeMerge = 4 << 10
)

// A step is some of the files that one version changed. What is small of them is read before its turn.
type step struct {
	at storeclient.Snapshot
	// files are sorted by path. commit is set in a version's last step.
	files  []changedFile
	commit *api.Commit

	ready   chan struct{}
	entries map[string]*pb.Entry // of the files that are sent whole
	small   map[string][]byte
	err     error
}

func (g *gateway) Replay(ctx context.Context, request *api.ReplayRequest, stream *connect.ServerStream[api.ReplayBatch]) error {
	v, err := g.viewAt(ctx, &request.Last)
	if err != nil || request.After >= request.Last {
		return err
	}
	transfers := &g.quotas.of(v.caller.owner()).transfers
	if err := transfers.enter(); err != nil {
		return err
	}
	defer transfers.leave()
	group, ctx := errgroup.WithContext(ctx)
	steps := make(chan *step, stepsAhead)
	group.Go(func() error {
		defer close(steps)
		history := func(ctx context.Context) iter.Seq2[*pb.End, error] { return v.History(ctx, request.After+1, false) }
		return patientlyEach(ctx, history, func(end *pb.End) error { return g.startSteps(ctx, v.caller, end, request, steps) })
	})
	group.Go(func() error {
		out := &replay{stream: stream}
		for next := range steps {
			if err := out.add(ctx, next); err != nil {
				return err
			}
		}
		return out.flush()
	})
	return group.Wait()
}

func (g *gateway) startSteps(ctx context.Context, who *caller, end *pb.End, request *api.ReplayRequest, steps chan<- *step) error {
	left, others, err := g.changedFiles(ctx, who, end, request.ForGit)
	seesChange := slices.ContainsFunc(left, func(f changedFile) bool { return f.note == nil || who.rules.SeesContextChange(f.path) })
	for err == nil && len(left) > 0 {
		count := min(len(left), stepFiles)
		next := &step{at: g.stores.At(who.tenant, end.Commit.Version), files: left[:count], ready: make(chan struct{})}
		if left = left[count:]; len(left) == 0 {
			next.commit = publicCommit(who, end, nil)
			if next.commit.ChangesOmitted = others; seesChange {
				next.commit.Message, next.commit.Author = end.Receipt.Message, end.Receipt.Author
			}
		}
		select {
		case steps <- next:
			go func() {
				defer close(next.ready)
				next.err = next.read(ctx)
			}()
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (s *step) read(ctx context.Context) error {
	var paths []string
	for _, file := range s.files {
		if !file.deleted && file.note == nil && file.edit.GetBaseSize() <= maxWholeMerge {
			paths = append(paths, file.path)
		}
	}
	found, err := lookup(ctx, s.at, paths, true)
	s.entries, s.small = map[string]*pb.Entry{}, map[string][]byte{}
	for i := 0; i < len(paths) && err == nil; i++ {
		if s.entries[paths[i]] = found[i]; found[i].Size <= storeapi.SmallFile {
			s.small[paths[i]], err = content(ctx, s.at, paths[i], found[i])
		}
	}
	return err
}

func (s *step) change(ctx context.Context, file changedFile) (change *api.FileChange, err error) {
	change = &api.FileChange{Version: s.at.Version, Path: api.QuotePath(file.path)}
	switch entry := s.entries[file.path]; {
	case file.note != nil:
		change.Kind, change.Data = api.FileChange_KIND_CONTEXT, file.note.Value
	case file.deleted:
		change.Kind = api.FileChange_KIND_DELETED
	case entry == nil:
		change.Kind, change.BaseSize = api.FileChange_KIND_SPLICED, file.edit.BaseSize
		for _, splice := range file.edit.Splices {
			change.Splices = append(change.Splices, &api.FileChange_Splice{Offset: splice.Offset, Remove: splice.Remove, Insert: splice.Insert})
		}
	case entry.Size > maxDiffSide:
		change.Kind = api.FileChange_KIND_OMITTED
	case entry.Size > storeapi.SmallFile:
		change.Mode = entry.Mode
		change.Data, err = content(ctx, s.at, file.path, entry)
	default:
		change.Mode, change.Data = entry.Mode, s.small[file.path]
	}
	return change, err
}

// A replay packs changes into a stream's messages.
type replay struct {
	stream  *connect.ServerStream[api.ReplayBatch]
	changes []*api.FileChange
	bytes   int
}

func (r *replay) add(ctx context.Context, s *step) error {
	if <-s.ready; s.err != nil {
		return s.err
	}
	for i, file := range s.files {
		change, err := s.change(ctx, file)
		if err != nil {
			return err
		}
		if i == len(s.files)-1 {
			change.Commit = s.commit
		}
		r.changes = append(r.changes, change)
		if r.bytes += change.SizeVT(); r.bytes >= batchBytes/4 {
			if err := r.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *replay) flush() error {
	batch := &api.ReplayBatch{Changes: r.changes}
	r.changes, r.bytes = nil, 0
	return r.stream.Send(batch)
}
