package gateway

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Bundles
//
// Spread over a thousand workers, each run is alone where it lands, so each of its thirty messages is a packet
// and wakes a thread. The stores get most of those, and more stores mean more of them. Runs that reach a worker
// together stay in step, and share their packets.
//
// So a busy gateway sends consecutive runs to one worker, if they need no sandbox and are thus brief to start.
// A bundle must never queue, because only runs that are spread out are shared fairly. It goes to a worker that
// is nearly idle, among those to which no other gateway sends bundles. If there is none, its runs are spread out.

const (
	// A bundle fills a worker up to bundleRuns, which one core admits at once, from at most idleRuns.
	bundleRuns, idleRuns = 12, 3
	// Its first run waits for the others for at most bundleWait.
	bundleWait = 4 * time.Millisecond
	// A gateway is busy while the mean time between its runs is under busyGap.
	busyGap = time.Millisecond
	// bundleTries is how many workers are considered for one bundle.
	bundleTries = 4
)

// A bundler is guarded by the placer's mutex.
type bundler struct {
	own    []*worker
	cursor int

	last    time.Time
	meanGap time.Duration

	open   *worker
	room   int
	closes time.Time
}

// update takes this gateway's part of the workers, which must be in the same order at every gateway.
func (b *bundler) update(config *pb.Config, self string, workers []*worker) {
	gateways := slices.DeleteFunc(slices.Clone(config.Nodes), func(n *pb.Node) bool { return n.Role != identity.Gateway || n.Lost })
	rank := slices.IndexFunc(gateways, func(n *pb.Node) bool { return n.Name == self })
	b.own, b.open = nil, nil
	for i := rank; rank >= 0 && i < len(workers); i += len(gateways) {
		b.own = append(b.own, workers[i])
	}
}

// place returns the worker of a run's bundle, or nil if the run goes alone.
func (b *bundler) place(now time.Time) *worker {
	b.meanGap += (min(now.Sub(b.last), 64*busyGap) - b.meanGap) / 32
	b.last = now
	if b.open == nil || b.room == 0 || now.After(b.closes) {
		b.begin(now)
	}
	b.room--
	return b.open
}

func (b *bundler) begin(now time.Time) {
	b.open = nil
	for try := 0; try < min(bundleTries, len(b.own)) && b.meanGap < busyGap; try++ {
		b.cursor++
		if w := b.own[b.cursor%len(b.own)]; w.load.Runs <= idleRuns && !w.load.Behind(now) && w.client.Available(now) {
			b.open, b.room, b.closes = w, bundleRuns-w.load.Runs, now.Add(bundleWait)
			w.client.Gather(b.room, bundleWait)
			return
		}
	}
}
