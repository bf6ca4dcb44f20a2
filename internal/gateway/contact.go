package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/leaderclient"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// patience is how long a gateway waits for the rest of the cluster before it tells a client to try another.
	patience = 5 * time.Second
	// A gateway that has not reached a leader for cutOffAfter, which outlasts an election, stops waiting at all.
	cutOffAfter   = 2 * time.Second
	probeInterval = 250 * time.Millisecond
)

// contact follows whether the gateway reaches a leader, and turns that into one deadline that all calls share.
type contact struct {
	current atomic.Pointer[context.Context]
}

// soon returns a context that ends about one patience from now, or as soon as the gateway is cut off.
func (c *contact) soon() context.Context { return *c.current.Load() }

// bound returns a context that ends with ctx or with soon. While the gateway is cut off it has ended already,
// so that no call is sent: a leader that is only stalled would keep them all, and answer them to nobody.
func (c *contact) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	soon := c.soon()
	bounded, cancel := context.WithCancel(ctx)
	if soon.Err() != nil {
		cancel()
	}
	stop := context.AfterFunc(soon, cancel)
	return bounded, func() {
		stop()
		cancel()
	}
}

func keepContact(ctx context.Context, leader *leaderclient.Link) *contact {
	c := &contact{}
	connected, cutOff := context.WithCancel(ctx)
	c.renew(connected)
	go func() {
		defer func() { cutOff() }()
		for ctx.Err() == nil {
			if !reaches(ctx, leader) {
				cutOff()
				continue
			}
			if connected.Err() != nil {
				connected, cutOff = context.WithCancel(ctx)
			}
			c.renew(connected)
			sleep.For(ctx, probeInterval)
		}
	}()
	return c
}

func (c *contact) renew(connected context.Context) {
	soon, cancel := context.WithCancel(connected)
	time.AfterFunc(patience, cancel)
	c.current.Store(&soon)
}

func reaches(ctx context.Context, leader *leaderclient.Link) bool {
	ctx, cancel := context.WithTimeout(ctx, cutOffAfter)
	defer cancel()
	_, err := leader.Call(ctx, &pb.Request{Call: &pb.Request_GetHead{GetHead: &pb.GetHead{}}})
	if err != nil {
		sleep.For(ctx, retryDelay)
	}
	return err == nil
}
