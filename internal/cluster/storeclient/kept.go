package storeclient

import (
	"context"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// KeptRuns returns the runs with a prefix that had ended at the snapshot's version, and still have kept changes. They
// are sorted. It asks replicas that have applied a log index.
func (s Snapshot) KeptRuns(ctx context.Context, prefix string, index uint64) ([]string, error) {
	routes, err := s.client.placed(ctx)
	if err != nil {
		return nil, err
	}
	byShard := make([][]string, len(routes.groups))
	err = s.client.runtime.Each(len(byShard), func(shard int) error {
		for first := prefix; first != ""; {
			request := &pb.KeptRequest{
				Tenant: s.Tenant, Shard: uint32(shard), Index: index, Version: s.Version, Prefix: prefix, First: first,
			}
			reply, err := ask(ctx, s.client, storeapi.Kept, shard, request, nil)
			if err != nil {
				return err
			}
			byShard[shard], first = append(byShard[shard], reply.Runs...), reply.Next
		}
		return nil
	})
	return slices.Sorted(slices.Values(slices.Concat(byShard...))), err
}
