package storeclient

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/branchyard/branchyard/internal/cluster/logfeed"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// paged yields the items of one page after another, until next fails or says that there are no more.
func paged[T any](ctx context.Context, c *Client, next func(shards int) (items []T, more bool, err error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		r, err := c.placed(ctx)
		for more := true; more && err == nil; {
			var items []T
			items, more, err = next(len(r.groups))
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
		}
		if err != nil {
			var none T
			yield(none, err)
		}
	}
}

// Versions yields the changes to the file at path, newest first, down to but not including version after.
// A change that was a merged edit comes with its splices. The sequence can be used once.
func (s Snapshot) Versions(ctx context.Context, path string, after uint64) iter.Seq2[*pb.VersionsReply_Change, error] {
	// Many callers want only the first few, so pages start short.
	request := &pb.VersionsRequest{Tenant: s.Tenant, Path: path, Version: s.Version, After: after, Limit: 64, Edits: true}
	return paged(ctx, s.client, func(shards int) ([]*pb.VersionsReply_Change, bool, error) {
		reply, err := ask(ctx, s.client, storeapi.Versions, keys.ShardOfPath(path, shards), request, nil)
		if reply.GetMore() {
			request.Version, request.Limit = reply.Changes[len(reply.Changes)-1].Entry.Version-1, min(8*request.Limit, 1<<16)
		}
		return reply.GetChanges(), reply.GetMore(), err
	})
}

// History yields the ends of the commits from version first to the snapshot's, in order, without inline bodies.
// With uncommitted set it also yields the runs that ended otherwise while the head was in that range, as far as
// a replica knows yet. The sequence can be used once.
func (s Snapshot) History(ctx context.Context, first uint64, uncommitted bool) iter.Seq2[*pb.End, error] {
	return s.history(ctx, &pb.HistoryRequest{Tenant: s.Tenant, First: first, Uncommitted: uncommitted})
}

// Ends is History with every run that had ended, committed or not, at a log index.
func (s Snapshot) Ends(ctx context.Context, first, index uint64) iter.Seq2[*pb.End, error] {
	return s.history(ctx, &pb.HistoryRequest{Tenant: s.Tenant, First: first, Uncommitted: true, Index: index})
}

func (s Snapshot) history(ctx context.Context, request *pb.HistoryRequest) iter.Seq2[*pb.End, error] {
	return paged(ctx, s.client, func(shards int) ([]*pb.End, bool, error) {
		if request.First > s.Version {
			return nil, false, nil
		}
		request.Last = min(s.Version, (request.First/keys.HistoryBlock+1)*keys.HistoryBlock-1)
		reply, err := ask(ctx, s.client, storeapi.History, keys.ShardOfVersion(request.First, shards), request, nil)
		if request.Page = reply.GetNextPage(); len(request.Page) == 0 {
			request.First = request.Last + 1
		}
		return reply.GetEnds(), true, err
	})
}

// Commit returns the end of the run that made the snapshot's version.
func (s Snapshot) Commit(ctx context.Context) (*pb.End, error) {
	for end, err := range s.History(ctx, s.Version, false) {
		return end, err
	}
	return nil, fmt.Errorf("no commit made version %d", s.Version)
}

// Chunk returns one of the chunks that a commit published.
func (c *Client) Chunk(ctx context.Context, tenant string, end *pb.End, number uint32) (*pb.Chunk, error) {
	r, err := c.placed(ctx)
	if err != nil {
		return nil, err
	}
	request := &pb.ChunkRequest{Tenant: tenant, Version: end.Head, Serial: end.Serial, Number: number}
	return ask(ctx, c, storeapi.Chunk, logfeed.ShardOfChunks(end.Serial, len(r.groups)), request, nil)
}

// Mutations yields everything that a commit changed: its chunks' mutations, then its own. The sequence can be used once.
func (c *Client) Mutations(ctx context.Context, tenant string, end *pb.End) iter.Seq2[*pb.Mutation, error] {
	number := uint32(0)
	return paged(ctx, c, func(int) ([]*pb.Mutation, bool, error) {
		if number == end.Commit.GetChunks() {
			return end.Commit.GetMutations(), false, nil
		}
		chunk, err := c.Chunk(ctx, tenant, end, number)
		number++
		return chunk.GetMutations(), true, err
	})
}

// Receipt returns a run's end, without its commit, from a replica that has applied at least index.
// If the run has none, the end is nil and at is an index at which that was so.
func (c *Client) Receipt(ctx context.Context, tenant, run string, index uint64) (end *pb.End, at uint64, err error) {
	r, err := c.placed(ctx)
	if err != nil {
		return nil, 0, err
	}
	request := &pb.ReceiptRequest{Tenant: tenant, Run: run, Index: index}
	reply, err := ask(ctx, c, storeapi.Receipt, keys.ShardOfName(run, len(r.groups)), request, nil)
	if end = reply.GetEnd(); err == nil && end.GetKeptIn() != "" {
		end, err = c.withKept(ctx, tenant, end, reply.Index)
	}
	return end, reply.GetIndex(), err
}

// Ended returns those of some runs that have a receipt, and an index at which the others had none. It makes one call for each shard.
func (c *Client) Ended(ctx context.Context, tenant string, runs []string) (ended []string, at uint64, err error) {
	r, err := c.placed(ctx)
	if err != nil {
		return nil, 0, err
	}
	byShard := map[int][]string{}
	for _, run := range runs {
		shard := keys.ShardOfName(run, len(r.groups))
		byShard[shard] = append(byShard[shard], run)
	}
	var mutex sync.Mutex
	shards, at := slices.Sorted(maps.Keys(byShard)), uint64(math.MaxUint64)
	err = c.runtime.Each(len(shards), func(i int) error {
		request := &pb.EndedRequest{Tenant: tenant, Runs: byShard[shards[i]]}
		reply, err := ask(ctx, c, storeapi.Ended, shards[i], request, nil)
		mutex.Lock()
		defer mutex.Unlock()
		ended, at = append(ended, reply.GetRuns()...), min(at, reply.GetIndex())
		return err
	})
	return ended, at, err
}
