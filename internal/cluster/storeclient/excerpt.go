package storeclient

import (
	"context"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// excerptsAbove is the size up to which a merged file is read whole, which serves later runs too and may save their calls.
const excerptsAbove = 256 << 10

// Excerpt returns what merge.ExcerptOf would of a file's Rope, for the cost of one small call. It is nil if the caller
// should use the Rope: the file is small, has no edits or is not sorted, or the store is too old to know of excerpts.
func (s Snapshot) Excerpt(ctx context.Context, path string, file *pb.Entry, key string) (*pb.Excerpt, error) {
	if file.Edits == 0 || file.Size <= s.client.excerptsAbove {
		return nil, nil
	}
	shard, err := s.client.shardOf(ctx, pb.Space_PATHS, path)
	if err != nil {
		return nil, err
	}
	request := &pb.ReadRequest{Tenant: s.Tenant, Shard: uint32(shard), Path: path, Version: file.Version, Key: key}
	reply, err := ask(ctx, s.client, storeapi.Read, shard, request, nil)
	return reply.GetExcerpt(), err
}
