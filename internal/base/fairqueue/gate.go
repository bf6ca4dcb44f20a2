package fairqueue

import (
	"context"
	"sync"

	"github.com/branchyard/branchyard/internal/base/tasks"
)

// A Gate lets a fixed number of callers in at once, and queues the rest fairly.
// While a slot is free, entering costs one lock and allocates nothing.
type Gate struct {
	// Runtime is where callers wait. It may be set before the first call.
	Runtime tasks.Runtime

	mutex sync.Mutex
	queue *Queue[chan struct{}]
	slots int
	used  int
}

// NewGate returns a gate with the given number of slots.
func NewGate(slots int, options Options) *Gate {
	return &Gate{queue: NewQueue[chan struct{}](options), slots: slots}
}

// SetWeight sets a tenant's weight. Zero means 1.
func (g *Gate) SetWeight(tenant string, weight uint32) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.queue.SetWeight(tenant, weight)
}

// Acquire waits for a slot, which the caller must Release. It fails with ErrFull or the context's error.
func (g *Gate) Acquire(ctx context.Context, tenant string, cost uint64) error {
	g.mutex.Lock()
	if g.used < g.slots {
		g.used++
		g.queue.serve(g.queue.flow(tenant), float64(cost))
		g.mutex.Unlock()
		return nil
	}
	turn := make(chan struct{})
	err := g.queue.Push(tenant, cost, turn)
	g.mutex.Unlock()
	if err != nil {
		return err
	}
	if g.Runtime.Receive(ctx, turn) {
		return nil
	}
	g.mutex.Lock()
	removed := g.queue.Remove(tenant, func(other chan struct{}) bool { return other == turn })
	g.mutex.Unlock()
	if !removed {
		g.Release()
	}
	return ctx.Err()
}

// Release hands a slot to whoever is next.
func (g *Gate) Release() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if _, turn, ok := g.queue.Pop(); ok {
		close(turn)
		return
	}
	g.used--
}
