package invalidation

import (
	"context"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Follow keeps the index up to date until ctx ends. It fetches the leader's changes once in each Period, for as long as
// any worker would hear of one. fetch returns the leader's answer, or nil if there is no leader.
func (x *Index) Follow(ctx context.Context, fetch func(context.Context, *pb.GetChanges) *pb.Response) {
	for next := (&pb.GetChanges{}); sleep.For(ctx, Period); {
		if x.Idle() {
			continue
		}
		if batches := fetch(ctx, next).GetChanges(); len(batches) > 0 {
			next.AfterIndex = batches[len(batches)-1].Index
			x.Note(batches)
		}
		x.Advance(time.Now()) // while there is no leader, nothing changes, and the index still answers its calls
	}
}
