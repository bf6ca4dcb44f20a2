package snapshot

import (
	"context"
	"iter"

	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/storeapi"
)

// Entries yields a directory's entries whose names sort after a name, without content. It fetches them
// a page at a time, so stopping early costs less. The sequence can be used once.
func (s Snapshot) Entries(ctx context.Context, dir, after string) iter.Seq2[*pb.Entry, error] {
	return s.entries(ctx, &pb.ListRequest{Prefix: dir, After: after})
}

// EntriesEver is like Entries, and also yields what has been removed: see pb.ListRequest.Removed.
func (s Snapshot) EntriesEver(ctx context.Context, dir string) iter.Seq2[*pb.Entry, error] {
	return s.entries(ctx, &pb.ListRequest{Prefix: dir, Removed: true})
}

func (s Snapshot) entries(ctx context.Context, request *pb.ListRequest) iter.Seq2[*pb.Entry, error] {
	request.Tenant, request.Version, request.Space = s.Tenant, s.Version, pb.Space_PATHS
	return paged(ctx, s.client, func(shards int) ([]*pb.Entry, bool, error) {
		shard := storeapi.ShardOf(pb.Space_CONTEXT, request.Prefix, shards) // A directory's entries are placed by its whole name.
		request.Shard = uint32(shard)
		reply, err := ask(ctx, s.client, storeapi.List, shard, request, nil)
		request.Page = reply.GetNextPage()
		return reply.GetEntries(), len(request.Page) > 0, err
	})
}
