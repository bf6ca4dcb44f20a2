package worker

import (
	"context"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/invalidation"
	"github.com/branchyard/branchyard/internal/cluster/leaderclient"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// screenTimeout is how long a refresh waits for the gateway before it asks the leader.
const screenTimeout = time.Second

// invalidations speaks to whichever gateway is the worker's at the time.
type invalidations struct {
	*invalidation.Subscriber
	link *leaderclient.Link
}

func newInvalidations(l *leaderclient.Link) invalidations { return invalidations{newSubscriber(l), l} }

func (i invalidations) Screen(ctx context.Context, serial, since uint64, read []keys.Key) (uint64, bool) {
	gateway := i.link.Gateway()
	if gateway == nil || len(read) > invalidation.MaxKeys {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, screenTimeout)
	defer cancel()
	reply, err := invalidation.Screen.Call(ctx, gateway, invalidation.NewSubscription(serial, since, read))
	return reply.GetHead(), err == nil && reply.Unchanged
}

func newSubscriber(l *leaderclient.Link) *invalidation.Subscriber {
	return invalidation.NewSubscriber(func(call *pb.Subscribe, done func(*pb.Invalidations, error)) {
		if gateway := l.Gateway(); gateway != nil {
			invalidation.Subscribe.Go(gateway, call, done)
		} else {
			done(nil, rpc.ErrUnreachable)
		}
	})
}
