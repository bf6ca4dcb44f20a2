package gateway

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Refusals in doubt
//
// A refusal tells a client that its run was not accepted. But the throttle, the quotas and the workers refuse a request
// without knowing whether it repeats one that was, so each refusal is in doubt until its id has been looked for.
//
// A flood is mostly refusals, and none of them is urgent. So a tenant's ids are gathered, and looked for together: in one
// call to each shard, and then one to the leader for what the stores may not know yet. Both wait in that tenant's
// fair queues. Only an id that either names is then looked up by itself.

const (
	// Searches begin on a beat of doubtGap, which bounds the calls that one tenant's refusals cost, and sends all tenants' together.
	doubtGap = 100 * time.Millisecond
	// maxDoubts is how many of a tenant's refusals wait for the next search, before its requests wait too.
	maxDoubts = 4096
)

// A doubt is a refusal that may not be sent yet.
type doubt struct {
	tenant, id string
	refusal    error
	search     *search
}

// A search looks for some ids of one tenant.
type search struct {
	ids     []string
	started chan struct{}
	done    chan struct{}
	known   map[string]bool // those that may have been accepted
	err     error

	// The queue's directory is brought up to date once for all the ids, if any is about to be refused.
	syncing sync.Once
	syncErr error
}

// doubts runs one tenant's searches, one at a time.
type doubts struct {
	mutex   sync.Mutex
	next    *search
	running bool
}

func (g *gateway) doubt(tenant, id string, refusal error) *doubt {
	look := func(ids []string) ([]string, error) { return g.Recall(context.Background(), tenant, ids) }
	return &doubt{tenant, id, refusal, g.quotas.of(tenant).doubts.add(id, look)}
}

// add returns a search for the id that has not begun, and waits for one that has room.
func (d *doubts) add(id string, look func([]string) ([]string, error)) *search {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for d.next != nil && len(d.next.ids) >= maxDoubts {
		started := d.next.started
		d.mutex.Unlock()
		<-started
		d.mutex.Lock()
	}
	if d.next == nil {
		d.next = &search{started: make(chan struct{}), done: make(chan struct{}), known: map[string]bool{}}
	}
	d.next.ids = append(d.next.ids, id)
	if !d.running {
		d.running = true
		go d.run(look)
	}
	return d.next
}

func (d *doubts) run(look func([]string) ([]string, error)) {
	for ; ; time.Sleep(new(tasks.Runtime).ToMultiple(doubtGap)) {
		d.mutex.Lock()
		s := d.next
		d.next, d.running = nil, s != nil
		d.mutex.Unlock()
		if s == nil {
			return
		}
		close(s.started)
		var known []string
		known, s.err = look(s.ids)
		for _, id := range known {
			s.known[id] = true
		}
		close(s.done)
	}
}

// refuseUnlessQueued looks for the id in the durable queue, since this gateway may not have heard that it was put there.
func (e *execution) refuseUnlessQueued(ctx context.Context, refusal error) (*api.RunResult, error) {
	g, s := e.gateway, e.doubt.search
	s.syncing.Do(func() {
		soon, cancel := context.WithTimeout(g.lifetime, readPatience)
		defer cancel()
		position, err := g.head(soon)
		if err == nil {
			err = g.queue.Sync(soon, position.Head)
		}
		s.syncErr = fromQueue(err)
	})
	if s.syncErr != nil {
		return nil, s.syncErr
	}
	if _, listed := g.queue.Lookup(e.doubt.tenant, e.doubt.id); !listed {
		return nil, refusal
	}
	switch end, err := g.findRepeated(ctx, e.caller, e.Kind, e.doubt.id); {
	case connect.CodeOf(err) == connect.CodeNotFound:
		return nil, refusal
	case err != nil:
		return nil, err
	case end != nil:
		return e.resultOfEnd(ctx, end)
	}
	return e.awaitQueued(ctx)
}

// settle returns the refusal if it is true. Otherwise it returns the end of the run that was accepted,
// or nil if that is live and the caller does not wait.
func (g *gateway) settle(ctx context.Context, asker dispatch.Asker, d *doubt, wait bool) (*pb.End, error) {
	if <-d.search.done; d.search.err != nil {
		return nil, d.search.err
	} else if !d.search.known[d.id] {
		return nil, d.refusal
	}
	resends := &g.quotas.of(d.tenant).resends
	if resends.enter() != nil {
		return nil, unavailable("%s has too many repeated requests of the tenant %q", g.node.Name, d.tenant)
	}
	defer resends.leave()
	end, accepted, err := g.Despite(ctx, d.tenant, d.id, asker, wait)
	if err == nil && !accepted {
		err = d.refusal
	}
	return end, err
}
