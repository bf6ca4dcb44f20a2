package queue

import (
	"context"
	"slices"
	"sync"

	"github.com/branchyard/branchyard/internal/gateway/queue/schedule"
)

// A claim keeps some ids from the tenant's other calls, from before they are checked until the directory has them.
type claim struct {
	ids      map[string]bool // of first tries
	released chan struct{}
}

type claims struct {
	mutex sync.Mutex
	held  []*claim
}

func (c *claim) overlaps(other *claim) bool {
	if len(c.ids) > len(other.ids) {
		return other.overlaps(c)
	}
	for id := range c.ids {
		if other.ids[id] {
			return true
		}
	}
	return false
}

// take holds a claim, or else returns one that is in its way.
func (c *claims) take(wanted *claim) *claim {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if at := slices.IndexFunc(c.held, wanted.overlaps); at >= 0 {
		return c.held[at]
	}
	c.held = append(c.held, wanted)
	return nil
}

// claim waits until no other call has any try of some ids. The caller may wait for no editLock until it releases them.
func (t *scheduler) claim(ctx context.Context, count int, id func(int) string) (release func(), err error) {
	wanted := &claim{make(map[string]bool, count), make(chan struct{})}
	for i := range count {
		wanted.ids[schedule.FirstID(id(i))] = true
	}
	for rival := t.claims.take(wanted); rival != nil; rival = t.claims.take(wanted) {
		if !t.runtime.Receive(ctx, rival.released) {
			return nil, errMoved
		}
	}
	return func() {
		t.claims.mutex.Lock()
		defer t.claims.mutex.Unlock()
		t.claims.held = slices.DeleteFunc(t.claims.held, func(c *claim) bool { return c == wanted })
		close(wanted.released)
	}, nil
}
