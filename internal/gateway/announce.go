package gateway

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/gateway/queue"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Knowing which ids are queued
//
// A gateway reads the queue before it starts a run, unless it has just done so. If the queue's stores are slow or out of reach
// it goes by what it has been told, but only if it can show that it has missed nothing: every addition is announced to
// each gateway that has a lease, and for one that does not confirm it, a fence is closed at the leader.

// quickRead is how long a run waits for a read of the queue, before the gateway asks whether it needs one.
const quickRead = 100 * time.Millisecond

func announcementsTo(gateway string) string { return "the announcements to " + gateway }

func (p queuePorts) Announce(ctx context.Context, place queue.Place) {
	// The configuration must be as new as the addition.
	repeat(ctx, func() error {
		_, err := p.g.head(ctx)
		return err
	})
	changed := &pb.QueueChanged{Tenant: place.Tenant, Campaign: place.Campaign}
	soon, cancel := context.WithTimeout(ctx, queue.AnnounceWait)
	defer cancel()
	var calls sync.WaitGroup
	for _, n := range p.g.link.Config().Nodes {
		if n.Role != identity.Gateway || n.Lost || n.Name == p.g.node.Name {
			continue
		}
		calls.Go(func() {
			confirmed := repeat(soon, func() error {
				_, err := queueChanged.Call(soon, p.g.node.Peers.To(n.Address), changed)
				return err
			})
			if !confirmed {
				fence := &pb.Fence{Subject: announcementsTo(n.Name), Position: math.MaxUint64} // nothing supersedes it
				repeat(ctx, func() error { return p.Pass(ctx, "", fence, true) })
			}
		})
	}
	calls.Wait()
}

// repeat reports whether a try succeeded before ctx ended.
func repeat(ctx context.Context, try func() error) bool {
	for try() != nil {
		if !sleep.For(ctx, retryDelay) {
			return false
		}
	}
	return true
}

// hearing follows since when the gateway has been among those that additions are announced to.
type hearing struct {
	mutex       sync.Mutex
	incarnation uint64 // zero while it is not
	since       uint64
}

// note takes a log index and a configuration that is at least as new.
func (h *hearing) note(config *pb.Config, self string, index uint64) {
	var incarnation uint64
	if i := slices.IndexFunc(config.Nodes, func(n *pb.Node) bool { return n.Name == self && !n.Lost }); i >= 0 {
		incarnation = config.Nodes[i].Incarnation
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if incarnation != h.incarnation {
		h.incarnation, h.since = incarnation, index
	}
}

func (h *hearing) covers(index uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.incarnation != 0 && h.since <= index
}

// refreshQueue returns once the directory has every queued id whose caller was answered before the call.
func (g *gateway) refreshQueue(ctx context.Context) error {
	if !g.queue.WasRead() {
		return g.queue.Sync(ctx, 0)
	} else if g.queue.IsRecent() {
		return nil
	}
	read := g.queueReads.join()
	if new(tasks.Runtime).ReceiveWithin(ctx, read.done, quickRead) {
		return read.err
	}
	if told, err := g.toldAll.do(ctx); told || err != nil {
		return err
	}
	if !new(tasks.Runtime).ReceiveWithin(ctx, read.done, queue.AnnounceWait+patience) { // another gateway may do better
		return context.DeadlineExceeded
	}
	return read.err
}

// wasToldAll reports whether the gateway has confirmed every addition since it last read the queue.
func (g *gateway) wasToldAll(ctx context.Context) (bool, error) {
	read := g.queue.ReadIndex()
	if _, _, err := (queuePorts{g}).Head(ctx); err != nil || !g.hearing.covers(read) {
		return false, err
	}
	err := g.checkFence(ctx, &pb.Fence{Subject: announcementsTo(g.node.Name), Position: read})
	if errors.Is(err, errSuperseded) {
		return false, nil
	}
	return err == nil, err
}
