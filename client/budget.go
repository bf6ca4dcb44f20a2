package client

import (
	"sync"
	"time"
)

// The budget for refusals
//
// A refusal asks for a short wait, which suits one request. If all of a flood's were sent again so soon, the cluster would
// have little time for anything but refusing them. So a client sends refused requests again only as fast as its others
// are served, and a few more. The rest wait longer, within their patience.

const (
	// A client may repeat burstRepeats refused requests at once, and repeatsPerSecond while none is served.
	burstRepeats, repeatsPerSecond = 1000, 200
	// A request that finds the budget spent looks again after a pause, which doubles between these.
	minHold, maxHold = 250 * time.Millisecond, 4 * time.Second
)

// A refusalBudget is safe for concurrent use. The zero value is full.
type refusalBudget struct {
	mutex sync.Mutex
	spent float64
	asOf  time.Time
}

// served earns one repeat.
func (b *refusalBudget) served() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spent = max(b.spent-1, 0)
}

// take reports whether a refused request may be sent again now.
func (b *refusalBudget) take() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.spent, b.asOf = max(b.spent-repeatsPerSecond*now.Sub(b.asOf).Seconds(), 0), now
	if b.spent+1 > burstRepeats {
		return false
	}
	b.spent++
	return true
}

// hold follows the wait that next asked for. It returns how much longer to wait before calling it again, zero to send
// the request now, or false to give up.
func (r *retrier) hold(err error) (time.Duration, bool) {
	if !isRefusal(err) || r.client.refusals.take() {
		return 0, true
	}
	delay := r.holds.Next(nil, minHold, maxHold)
	return delay, time.Since(r.failingSince)+delay < r.client.options.Patience
}
