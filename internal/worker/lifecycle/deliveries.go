package lifecycle

import (
	"slices"
	"sync"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// maxPendingBytes is how much may wait to be acknowledged before a refresh only repeats it.
const maxPendingBytes = 16 << 20

// deliveries keeps the results of a session's refreshes until the agent acknowledges them. It is safe for concurrent use.
// A serial is the count of all the items up to a delivery's last.
type deliveries struct {
	mu           sync.Mutex
	acknowledged uint64
	pending      []agent.Stale
	last         []agent.Stale // the last delivery that was not empty
}

// add returns the delivery of a new result, which comes after whatever is pending.
func (d *deliveries) add(stale []agent.Stale) agent.Delivery {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pending = slices.Concat(d.pending, stale)
	if len(d.pending) > 0 {
		d.last = d.pending
	}
	return agent.Delivery{Stale: d.pending, Serial: d.acknowledged + uint64(len(d.pending))}
}

// again returns the delivery of what is pending.
func (d *deliveries) again() agent.Delivery { return d.add(nil) }

// acknowledge ignores a serial that is old, or that was never given.
func (d *deliveries) acknowledge(serial uint64) { d.take(serial) }

// take is acknowledge, and returns the items that were pending until then.
func (d *deliveries) take(serial uint64) (taken []agent.Stale) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if count := serial - d.acknowledged; serial > d.acknowledged && count <= uint64(len(d.pending)) {
		taken, d.pending, d.acknowledged = d.pending[:count], d.pending[count:], serial
	}
	return taken
}

func (d *deliveries) full() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	size := 0
	for _, item := range d.pending {
		size += len(item.Path) + len(item.Run) + len(item.Diff) + len(item.OwnDiff)
	}
	return size > maxPendingBytes
}

func (d *deliveries) latest() agent.Delivery {
	d.mu.Lock()
	defer d.mu.Unlock()
	return agent.Delivery{Stale: d.last, Serial: d.acknowledged + uint64(len(d.pending))}
}

func (d *deliveries) save(to *pb.MovingRun) {
	d.mu.Lock()
	defer d.mu.Unlock()
	to.Saved.Undelivered, to.LastRefresh, to.Acknowledged = branch.SaveStale(d.pending...), branch.SaveStale(d.last...), d.acknowledged
}

// load puts saved results after those that are pending, and returns the serial of the last.
func (d *deliveries) load(from *pb.MovingRun) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.acknowledged += from.Acknowledged
	d.pending = slices.Concat(d.pending, branch.LoadStale(from.Saved.Undelivered...))
	if len(from.LastRefresh) > 0 {
		d.last = branch.LoadStale(from.LastRefresh...)
	} else if len(d.pending) > 0 {
		d.last = d.pending
	}
	return d.acknowledged + uint64(len(d.pending))
}
