package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// parallelShards is how many a base copies at once.
	parallelShards = 4
	partsPerNote   = 2 * parallelParts
	progressPrefix = "shard-"
)

// A base is one that has been written.
type base struct {
	span
	bytes uint64
}

func partsFolder(at mark) string { return fmt.Sprintf("%s%v/", baseFolder, at) }

// writeBase goes on from whatever an earlier archiver had copied for the same position.
func (a *Archiver) writeBase(ctx context.Context, at *pb.ArchivePosition) (*base, error) {
	ctx, release := context.WithCancel(ctx)
	defer release()
	a.Cluster.HoldVersion(ctx, at.Version)
	held := nameSet{}
	if err := a.persist(ctx, func() error {
		_, err := a.spansAndParts(ctx, partsFolder(markOf(at)), held)
		return err
	}); err != nil {
		return nil, err
	}
	shards := make([]*pb.ArchiveVolume, len(at.Ledger.Config.Shards))
	copies, copying := errgroup.WithContext(ctx)
	copies.SetLimit(parallelShards)
	for number := range shards {
		copies.Go(func() (err error) {
			shards[number], err = a.copyShard(copying, at, uint32(number), held)
			return err
		})
	}
	if err := copies.Wait(); err != nil {
		return nil, err
	}
	through, err := a.note(ctx, &api.ArchiveNote{})
	if err != nil {
		return nil, err
	}
	volume := &pb.ArchiveVolume{Position: at}
	for _, shard := range shards {
		volume.Parts, volume.Bytes = append(volume.Parts, shard.Parts...), volume.Bytes+shard.Bytes
	}
	written := &base{span{markOf(at), markOf(through)}, volume.Bytes}
	return written, a.put(ctx, written.baseName(), volume)
}

// copyShard notes its progress between two pages now and then, and returns the last note.
func (a *Archiver) copyShard(ctx context.Context, at *pb.ArchivePosition, shard uint32, held nameSet) (*pb.ArchiveVolume, error) {
	to := a.newSink(ctx, partsFolder(markOf(at)))
	defer to.stored() //nolint:errcheck // it has failed already if any are left
	name := fmt.Sprint(to.prefix, progressPrefix, shard)
	progress, _ := a.get(ctx, name) // without it, the shard is copied from its start
	if a.missing(progress.GetParts(), held) != nil {
		progress = nil
	}
	to.kept = gathered{parts: progress.GetParts(), bytes: progress.GetBytes()}
	request := &api.ArchivePageRequest{Shard: shard, Version: at.Version, Index: at.Index, Page: progress.GetNextPage()}
	for progress == nil || len(progress.NextPage) > 0 {
		if err := a.persist(ctx, func() error { return a.Cluster.ReadArchivePage(ctx, request, to) }); err != nil {
			return nil, err
		}
		if request.Page = to.page.NextPage; len(request.Page) == 0 || len(to.parts) >= len(progress.GetParts())+partsPerNote {
			to.flush()
			if err := to.stored(); err != nil {
				return nil, err
			}
			progress = &pb.ArchiveVolume{Position: at, Parts: to.parts, Bytes: to.bytes, NextPage: request.Page}
			if err := a.put(ctx, name, progress); err != nil {
				return nil, err
			}
		}
		to.keep()
	}
	return progress, nil
}

// unfinishedBase returns the position of the last base that was begun, unless that was finished or left no note.
func (s *shelf) unfinishedBase(ctx context.Context, finished []span) (*pb.ArchivePosition, error) {
	names, err := s.bucket.List(ctx, s.path(baseFolder))
	var begun []mark
	for _, name := range names {
		if at, ok := parseMark(strings.TrimSuffix(name, "/")); ok {
			begun = append(begun, at)
		}
	}
	if len(begun) == 0 {
		return nil, err
	}
	last := slices.MaxFunc(begun, mark.compare)
	if slices.ContainsFunc(finished, func(b span) bool { return !b.from.before(last) }) {
		return nil, nil
	}
	for shard := range parallelShards {
		if progress, err := s.get(ctx, fmt.Sprint(partsFolder(last), progressPrefix, shard)); !isDamage(err) {
			return progress.GetPosition(), err
		}
	}
	return nil, nil
}
