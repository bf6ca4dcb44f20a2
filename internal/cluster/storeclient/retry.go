package storeclient

import (
	"context"
	"errors"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/failover"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
)

// The pause before a read's next round doubles between these, while the retry budget lasts.
const minPause, maxPause = 5 * time.Millisecond, 200 * time.Millisecond

// A storeError is one store's failure.
type storeError struct {
	store *store
	cause error
}

func (e storeError) Error() string { return e.store.name + ": " + e.cause.Error() }
func (e storeError) Unwrap() error { return e.cause }

// A retrier lasts for all the rounds of one read. Call its outage's end afterwards.
type retrier struct {
	backoff failover.Backoff
	outage  outageWatch
}

// again reports whether a round that ended with err should be followed by another, and if so pauses first.
func (r *retrier) again(ctx context.Context, c *Client, err error) (bool, error) {
	if err == nil {
		return false, nil
	}
	if final := storeapi.Final(err); final != nil {
		return false, final
	}
	var refuser *failover.Peer // a store that cannot be reached bears no load
	if failure, ok := errors.AsType[storeError](err); ok && !errors.Is(err, rpc.ErrUnreachable) {
		refuser = &failure.store.wire.Health
	}
	err = c.pause(ctx, r.backoff.NextFrom(c.runtime.Uint64(), refuser, minPause, maxPause), err)
	return err == nil, err
}
