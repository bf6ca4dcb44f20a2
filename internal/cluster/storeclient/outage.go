package storeclient

import (
	"context"
	"slices"
	"time"
)

// outageLook is how often a call that waits asks whether its shards are out of reach.
const outageLook = 100 * time.Millisecond

// An Outage is a shard that a call needs and cannot reach, while other shards serve.
type Outage struct {
	Shard int
	// Staging says that the call needs a majority of the shard's replicas. A read needs one.
	Staging bool
	// Over reports whether enough of them answer again.
	Over func() bool
}

// An OutageObserver hears that a call waits for an outage, and through end that the call has returned.
// Both are called on the call's goroutine, once at most, and must not block.
type OutageObserver func(Outage) (end func())

type observerKey struct{}

// WithOutageObserver returns a context whose calls report to observer.
func WithOutageObserver(ctx context.Context, observer OutageObserver) context.Context {
	return context.WithValue(ctx, observerKey{}, observer)
}

// An outageWatch reports one call's outage.
type outageWatch struct {
	looked time.Time
	ended  func() // set once the observer has been told
}

// look is for a call that is late or has failed, and still needs some shards.
func (w *outageWatch) look(ctx context.Context, c *Client, staging bool, shards ...int) {
	if w.ended != nil || c.runtime.Since(w.looked) < outageLook {
		return
	}
	w.looked = c.runtime.Now()
	observer, observed := ctx.Value(observerKey{}).(OutageObserver)
	if !observed {
		return
	}
	groups := c.currentRoutes().groups
	serves := func(g *group) bool { return g.serves(staging) }
	lost := slices.IndexFunc(shards, func(shard int) bool { return !serves(groups[shard]) })
	if lost < 0 || !slices.ContainsFunc(groups, serves) {
		return
	}
	shard := shards[lost]
	w.ended = observer(Outage{shard, staging, func() bool { return serves(c.currentRoutes().groups[shard]) }})
}

func (w *outageWatch) end() {
	if w.ended != nil {
		w.ended()
	}
}

// serves reports whether enough of a group's replicas answer for staging, or for a read.
func (g *group) serves(staging bool) bool {
	answering := 0
	for _, s := range g.working {
		if !s.wire.Silent() {
			answering++
		}
	}
	return answering >= g.quorum || answering > 0 && !staging
}
