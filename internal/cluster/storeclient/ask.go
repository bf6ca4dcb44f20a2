package storeclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
)

const (
	// A read goes to a second replica after hedgeFactor times the usual latency, within these bounds.
	// When all are slow, a low upper bound would only triple their load.
	minHedge, maxHedge = 20 * time.Millisecond, 750 * time.Millisecond
	hedgeFactor        = 6
	// A read of over largeRead bytes goes there only if the first has fallen silent, or after largeHedge.
	// When many workers want one large file, every replica's link is full.
	largeRead, largeHedge = 256 << 10, 2 * time.Second
	// Every worker probes a store that keeps it waiting, so the more there are, the longer each trusts it.
	trustPerWorker, longestTrust = time.Millisecond, time.Second
	// Reads go first to one replica for a turn, and then to the next, so that they share its writes.
	turn = 2 * time.Millisecond
)

var (
	errNoStores = errors.New("no store holds the shard yet")
	errNoAnswer = errors.New("no answer yet")
)

// placed waits until the configuration has a shard map.
func (c *Client) placed(ctx context.Context) (*routes, error) {
	for {
		if r := c.currentRoutes(); len(r.groups) > 0 {
			return r, nil
		}
		if err := c.pause(ctx, minHedge, errNoStores); err != nil {
			return nil, err
		}
	}
}

func (c *Client) pause(ctx context.Context, length time.Duration, cause error) error {
	if !c.runtime.Sleep(ctx, length) {
		return gaveUp(ctx, cause)
	}
	return nil
}

func gaveUp(ctx context.Context, last error) error {
	if last == nil {
		return fmt.Errorf("waiting for the stores: %w", ctx.Err())
	}
	return fmt.Errorf("waiting for the stores: %w (the last failure: %s)", ctx.Err(), last.Error())
}

// order returns a group's stores as they should be asked: sound replicas in rotation, then the rest. One that has just
// answered for the version goes first, since another might have to pull the log for it.
func (c *Client) order(g *group, version uint64, now time.Duration) (order []*store, sound int) {
	order = make([]*store, 0, len(g.stores))
	first := c.phase + int(now/turn)
	for i := range g.replicas {
		switch s := g.stores[(first+i)%g.replicas]; {
		case s.wire.Health.Suspected() || s.wire.Silent():
			order = append(order, s)
		case version != 0 && s.reached.Load() == version && now-time.Duration(s.reachedAt.Load()) < storeapi.FeedRest:
			order, sound = slices.Insert(order, 0, s), sound+1
		default:
			order, sound = slices.Insert(order, sound, s), sound+1
		}
	}
	return append(order, g.stores[g.replicas:]...), sound
}

// noteAnswer records that a store has answered a read well.
func (c *Client) noteAnswer(s *store, version uint64, now time.Duration) {
	s.wire.Health.Recovered()
	s.wire.Health.Served()
	if s.reached.Load() < version {
		s.reachedAt.Store(int64(now))
		s.reached.Store(version)
	}
}

func (c *Client) noteLatency(took time.Duration) {
	average := c.latency.Load()
	c.latency.Store(average + (int64(min(took, maxHedge))-average)/64)
}

// ask gets a reply from any store that holds the shard, in rounds until ctx ends.
// If check is set, a reply that it rejects counts as that store's failure.
func ask[Request, Reply any](ctx context.Context, c *Client, method rpc.Method[Request, Reply], shard int, request *Request, check func(*Reply) error) (*Reply, error) {
	var good *Reply
	var version uint64
	if versioned, ok := any(request).(interface{ GetVersion() uint64 }); ok {
		version = versioned.GetVersion()
	}
	sized, ok := any(request).(interface{ GetLength() uint32 })
	large := ok && sized.GetLength() > largeRead
	prepare := func(parts []*part) (*Request, func(*Reply) error) {
		only := parts[0]
		return request, func(reply *Reply) (err error) {
			if check != nil {
				err = check(reply)
			}
			if only.done = err == nil; only.done {
				good = reply
			}
			return err
		}
	}
	var retries retrier
	defer retries.outage.end()
	for {
		parts := []part{{group: c.currentRoutes().groups[shard], shard: shard}}
		r := round[Request, Reply]{Client: c, method: method, version: version, large: large, parts: parts, prepare: prepare}
		if again, err := retries.again(ctx, c, r.run(ctx, &retries.outage)); !again {
			return good, err
		}
	}
}
