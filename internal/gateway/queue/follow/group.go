package follow

import (
	"context"
	"sync"

	"github.com/branchyard/branchyard/api"
)

// A Group is the waits of one stream, which end with it. It is safe for concurrent use.
type Group struct {
	ctx   context.Context
	mutex sync.Mutex
	waits map[*Wait]*Follower
}

// NewGroup returns a group whose waits get the context's error once that ends.
func NewGroup(ctx context.Context) *Group {
	g := &Group{ctx: ctx, waits: map[*Wait]*Follower{}}
	context.AfterFunc(ctx, func() {
		g.mutex.Lock()
		waits := g.waits
		g.waits = nil
		g.mutex.Unlock()
		for w, f := range waits {
			if f.Cancel(w) {
				w.done(nil, ctx.Err())
			}
		}
	})
	return g
}

// Watch is Follower.Watch, except that done is always called, and may block.
func (g *Group) Watch(f *Follower, id string, done func(*api.RunResult, error)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.waits == nil {
		go done(nil, g.ctx.Err())
		return
	}
	var w *Wait
	w = f.Watch(id, func(result *api.RunResult, err error) {
		go func() {
			g.mutex.Lock()
			delete(g.waits, w)
			g.mutex.Unlock()
			done(result, err)
		}()
	})
	g.waits[w] = f
}
