package worker

import (
	"github.com/branchyard/branchyard/internal/cluster/invalidation"
	"github.com/branchyard/branchyard/internal/cluster/leaderclient"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// newInvalidations speaks to whichever gateway is the worker's at the time.
func newInvalidations(l *leaderclient.Link) *invalidation.Subscriber {
	return invalidation.NewSubscriber(func(call *pb.Subscribe, done func(*pb.Invalidations, error)) {
		if gateway := l.Gateway(); gateway != nil {
			invalidation.Subscribe.Go(gateway, call, done)
		} else {
			done(nil, rpc.ErrUnreachable)
		}
	})
}
