package worker

import (
	"github.com/branchyard/branchyard/internal/invalidation"
	"github.com/branchyard/branchyard/internal/link"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/wire"
)

// newSubscriber subscribes at whichever gateway is the worker's at the time.
func newSubscriber(l *link.Link) *invalidation.Subscriber {
	return invalidation.NewSubscriber(func(call *pb.Subscribe, done func(*pb.Invalidations, error)) {
		if gateway := l.Gateway(); gateway != nil {
			invalidation.Subscribe.Go(gateway, call, done)
		} else {
			done(nil, wire.ErrUnreachable)
		}
	})
}
