package lifecycle

import (
	"slices"
	"sync"

	"github.com/branchyard/branchyard/agent"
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
func (d *deliveries) acknowledge(serial uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if serial > d.acknowledged && serial-d.acknowledged <= uint64(len(d.pending)) {
		d.pending, d.acknowledged = d.pending[serial-d.acknowledged:], serial
	}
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

func (d *deliveries) latest() []agent.Stale {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.last
}
