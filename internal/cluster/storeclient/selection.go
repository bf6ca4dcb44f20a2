package storeclient

import (
	"context"
	"iter"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// EndsOf is Ends with at least those that a selection has, and the oldest. A nil selection has all.
func (s Snapshot) EndsOf(ctx context.Context, first, index uint64, only *pb.Selection) iter.Seq2[*pb.End, error] {
	return s.history(ctx, &pb.HistoryRequest{Tenant: s.Tenant, First: first, Uncommitted: true, Index: index, Only: only})
}

// CommitsOf is EndsOf for commits alone.
func (s Snapshot) CommitsOf(ctx context.Context, first uint64, only *pb.Selection) iter.Seq2[*pb.End, error] {
	return s.history(ctx, &pb.HistoryRequest{Tenant: s.Tenant, First: first, Only: only})
}

// Blocks yields, newest first, the blocks of history before the snapshot's in which a selection may have ends. The
// last is the one in which the kept history starts. The sequence can be used once.
func (s Snapshot) Blocks(ctx context.Context, only *pb.Selection) iter.Seq2[uint64, error] {
	end := s.Version / keys.HistoryBlock
	return paged(ctx, s.client, func(shards int) (blocks []uint64, more bool, err error) {
		if end == 0 {
			return nil, false, nil
		}
		replies := make([]*pb.BlocksReply, shards)
		if err := s.client.runtime.Each(shards, func(shard int) (err error) {
			request := &pb.BlocksRequest{Tenant: s.Tenant, Shard: uint32(shard), Only: only, Newest: end - 1}
			replies[shard], err = ask(ctx, s.client, storeapi.Blocks, shard, request, nil)
			return err
		}); err != nil {
			return nil, false, err
		}
		var oldest, known uint64 // from known on, every shard has listed all
		for _, reply := range replies {
			if blocks, oldest = append(blocks, reply.Blocks...), max(oldest, reply.Oldest); reply.More {
				known = max(known, reply.Blocks[len(reply.Blocks)-1])
			}
		}
		blocks = slices.DeleteFunc(append(blocks, oldest), func(block uint64) bool { return block < max(known, oldest) || block >= end })
		slices.Sort(blocks)
		slices.Reverse(blocks)
		end = known
		return slices.Compact(blocks), known > oldest, nil
	})
}
