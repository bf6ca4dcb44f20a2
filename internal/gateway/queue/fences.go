package queue

import (
	"cmp"
	"context"
	"math"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Fences
//
// The leader keeps them, so they make no version, outlast a campaign that is removed, and are in no backup.
//
// A campaign's fence turns away a late copy of a call. A tenant's turns away the runs that were sent before a pause,
// wherever they have waited since: each carries a position from before its scheduler last saw that it might start.

// passCall fails if a call about a campaign has closed its fence since a position. The caller has the editLock.
func (t *scheduler) passCall(ctx context.Context, campaign string, position uint64, closes bool) error {
	fence := &pb.Fence{Subject: "the campaign " + campaign + " of " + t.tenant, Position: cmp.Or(position, math.MaxUint64)}
	return t.cluster.Pass(ctx, t.tenant, fence, closes)
}

func (t *scheduler) startFence(position uint64) *pb.Fence {
	return &pb.Fence{Subject: "the queue of " + t.tenant, Position: position}
}

// withdraw has the leader refuse every run that any scheduler has sent so far. Those that may still start are sent again.
func (t *scheduler) withdraw(ctx context.Context) error {
	if err := t.cluster.Pass(ctx, t.tenant, t.startFence(math.MaxUint64), true); err != nil {
		return err
	}
	t.lastCheck.outdated.Store(true)
	t.cluster.Withdraw(ctx, t.tenant)
	return nil
}
