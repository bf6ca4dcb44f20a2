package gateway

import (
	"context"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/invalidation"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// serveInvalidations follows the leader's changes for as long as any worker subscribes here.
func (g *gateway) serveInvalidations(ctx context.Context) {
	index := invalidation.NewIndex()
	invalidation.Subscribe.HandleAsync(g.node.Server, func(call *pb.Subscribe, reply func(*pb.Invalidations, error)) {
		index.Subscribe(time.Now(), call, func(invalidations *pb.Invalidations) {
			g.metrics.invalidations.Add(float64(len(invalidations.Serials)))
			reply(invalidations, nil)
		})
	})
	go func() {
		for next := (&pb.GetChanges{}); sleep.For(ctx, invalidation.Period); {
			if index.Idle() {
				continue
			}
			// While there is no leader, nothing changes, and the index still answers its calls.
			response, _ := g.ask(ctx, &pb.Request{Call: &pb.Request_GetChanges{GetChanges: next}})
			batches := response.GetChanges()
			if len(batches) > 0 {
				next.AfterIndex = batches[len(batches)-1].Index
			}
			index.Advance(time.Now(), batches)
		}
	}()
}
