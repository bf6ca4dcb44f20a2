package gateway

import (
	"context"
	"time"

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
	go index.Follow(ctx, func(ctx context.Context, next *pb.GetChanges) *pb.Response {
		response, _ := g.ask(ctx, &pb.Request{Call: &pb.Request_GetChanges{GetChanges: next}}) // nil stands for any error
		return response
	})
}
