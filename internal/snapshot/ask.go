package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/storeapi"
	"github.com/branchyard/branchyard/internal/wire"
)

const (
	// A read goes to a second replica after hedgeFactor times the usual latency, within these bounds.
	// When all are slow, a low upper bound would only triple their load.
	minHedge, maxHedge = 20 * time.Millisecond, 750 * time.Millisecond
	hedgeFactor        = 6
	// A store that has been silent for this long is asked last.
	longSilence = 120 * time.Millisecond
	// Every worker probes a store that keeps it waiting, so the more there are, the longer each trusts it.
	trustPerWorker, longestTrust = time.Millisecond, time.Second
	// Reads go first to one replica for a turn, and then to the next, so that they share its writes.
	turn = 2 * time.Millisecond
	// A store that failed, or lost to a hedge, is asked last until it proves quick again. It is tried this often.
	trialInterval = 500 * time.Millisecond
	// When every replica has failed, the pause before the next round doubles between these.
	minPause, maxPause = 5 * time.Millisecond, 200 * time.Millisecond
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
		if err := pause(ctx, minHedge, errNoStores); err != nil {
			return nil, err
		}
	}
}

func pause(ctx context.Context, length time.Duration, cause error) error {
	select {
	case <-time.After(length):
		return nil
	case <-ctx.Done():
		return gaveUp(ctx, cause)
	}
}

func gaveUp(ctx context.Context, last error) error {
	if last == nil {
		return fmt.Errorf("waiting for the stores: %w", ctx.Err())
	}
	return fmt.Errorf("waiting for the stores: %w (the last failure: %s)", ctx.Err(), last.Error())
}

// order returns a group's stores as they should be asked: sound replicas in rotation, then the rest.
func (c *Client) order(g *group, now time.Duration) []*store {
	order, sound, first := make([]*store, 0, len(g.stores)), 0, c.phase+int(now/turn)
	for i := range g.replicas {
		s := g.stores[(first+i)%g.replicas]
		if s.nextTrial.Load() != 0 || s.wire.Silence() > longSilence {
			order = append(order, s)
		} else {
			order, sound = slices.Insert(order, sound, s), sound+1
		}
	}
	return append(order, g.stores[g.replicas:]...)
}

// dueForTrial says yes to one caller for each trial. A trial is a copy of a read that another store is
// answering, so no caller waits to find out that the store is still slow.
func (s *store) dueForTrial(now time.Duration) bool {
	due := s.nextTrial.Load()
	return due != 0 && due <= int64(now) && s.nextTrial.CompareAndSwap(due, int64(now+trialInterval))
}

type answer[Reply any] struct {
	from  *store
	reply *Reply
	err   error
}

// ask gets a reply from any store that holds the shard, in rounds until ctx ends.
// If check is set, a reply that it rejects counts as that store's failure.
func ask[Request, Reply any](ctx context.Context, c *Client, method wire.Method[Request, Reply], shard int, request *Request, check func(*Reply) error) (*Reply, error) {
	for wait := minPause; ; wait = min(2*wait, maxPause) {
		reply, err := askGroup(ctx, c, method, c.currentRoutes().groups[shard], request, check)
		if again, err := retry(ctx, wait, err); !again {
			return reply, err
		}
	}
}

// retry reports whether a round that ended with err should be followed by another, and if so pauses first.
func retry(ctx context.Context, wait time.Duration, err error) (bool, error) {
	if err == nil {
		return false, nil
	} else if final := storeapi.Final(err); final != nil {
		return false, final
	}
	err = pause(ctx, wait, err)
	return err == nil, err
}

// askGroup is one round. It asks one store, and the next as soon as that one fails or is slow. The first
// good reply wins. Any replica's answer is right, since each answers only for versions that it has applied.
func askGroup[Request, Reply any](ctx context.Context, c *Client, method wire.Method[Request, Reply], g *group, request *Request, check func(*Reply) error) (*Reply, error) {
	start := time.Since(c.started)
	order := c.order(g, start)
	if len(order) == 0 {
		return nil, errNoStores
	}
	answers, asked := make(chan answer[Reply], len(order)), 0
	delay := min(max(hedgeFactor*time.Duration(c.latency.Load()), minHedge), maxHedge)
	hedge := time.NewTimer(delay)
	defer hedge.Stop()
	askNext := func() {
		if asked < len(order) {
			s := order[asked]
			asked++
			method.Go(s.wire, request, func(reply *Reply, err error) { answers <- answer[Reply]{s, reply, err} })
		}
	}
	askNext()
	for _, s := range order[1:] {
		if s.dueForTrial(start) {
			method.Go(s.wire, request, func(_ *Reply, err error) {
				if err == nil && time.Since(c.started)-start < delay/2 {
					s.nextTrial.Store(0)
				}
			})
		}
	}
	last := errNoAnswer
	for failed := 0; failed < len(order); {
		select {
		case a := <-answers:
			if a.err == nil && check != nil {
				a.err = check(a.reply)
			}
			now := time.Since(c.started)
			if a.err == nil {
				for _, loser := range order[:slices.Index(order, a.from)] {
					loser.nextTrial.Store(int64(now + trialInterval))
				}
				if a.from.nextTrial.Load() != 0 {
					a.from.nextTrial.Store(0)
				}
				average := c.latency.Load()
				c.latency.Store(average + (int64(min(now-start, maxHedge))-average)/64)
				return a.reply, nil
			} else if storeapi.Final(a.err) != nil {
				return nil, a.err
			}
			failed, last = failed+1, fmt.Errorf("%s: %w", a.from.name, a.err)
			askNext()
		case <-hedge.C:
			askNext()
			hedge.Reset(delay)
		case <-ctx.Done():
			return nil, last
		}
	}
	return nil, last
}
