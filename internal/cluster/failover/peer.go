// Package failover has what every loop that turns from one peer to another shares: one record of each peer's health,
// one budget for the retries that are sent to it, and the pauses between them. It has no clock or goroutine.
package failover

import (
	"sync/atomic"
	"time"
)

const (
	// Cooldown is how long a peer that has failed gets work only if no other can take it.
	Cooldown = 500 * time.Millisecond
	// A peer that stalls and runs by turns passes some trials by luck, so it must pass a few in a row. Those come sooner.
	trialsToPass, retrialInterval = 3, 40 * time.Millisecond
	// A peer may be sent burstRetries retries, and one more for each retryCost requests that it serves.
	burstRetries, retryCost = 100, 5
)

// A Peer is what a process has seen of one other. The zero value is healthy. It is safe for concurrent use.
type Peer struct {
	cooldownEnd atomic.Pointer[time.Time] // nil unless the peer is suspected
	passed      atomic.Int32              // trials in a row
	spent       atomic.Int32              // of the retry budget, in served requests
}

// Failed records that the peer failed a request, or was much slower than another. It is suspected from now on.
func (p *Peer) Failed(now time.Time) {
	p.passed.Store(0)
	p.cooldownEnd.Store(new(now.Add(Cooldown)))
}

// Recovered ends the suspicion.
func (p *Peer) Recovered() {
	if p.Suspected() {
		p.cooldownEnd.Store(nil)
	}
}

// Suspected reports whether the peer has failed, and not recovered since.
func (p *Peer) Suspected() bool { return p.cooldownEnd.Load() != nil }

// CoolingDown reports whether the peer has failed within the last Cooldown. It is for callers that cannot send trials.
func (p *Peer) CoolingDown(now time.Time) bool {
	end := p.cooldownEnd.Load()
	return end != nil && now.Before(*end)
}

// TakeTrial says yes to one caller each time that a suspected peer has cooled down. A trial is a copy of a request
// that another peer is answering, so nobody waits to find out that this one is still slow.
func (p *Peer) TakeTrial(now time.Time) bool {
	end := p.cooldownEnd.Load()
	return end != nil && !now.Before(*end) && p.cooldownEnd.CompareAndSwap(end, new(now.Add(Cooldown)))
}

// EndTrial takes the result of a trial.
func (p *Peer) EndTrial(sent time.Time, passed bool) {
	switch {
	case !passed:
		p.passed.Store(0)
	case p.passed.Add(1) >= trialsToPass:
		p.Recovered()
	case p.Suspected():
		p.cooldownEnd.Store(new(sent.Add(retrialInterval)))
	}
}

// Served records that the peer served a request, which adds to its retry budget.
func (p *Peer) Served() {
	if p.spent.Load() > 0 {
		p.spent.Add(-1)
	}
}

// TakeRetry reports whether the budget allows one more retry or hedge to be sent to the peer, and if so counts it.
func (p *Peer) TakeRetry() bool {
	if p.spent.Load() > (burstRetries-1)*retryCost {
		return false
	}
	p.spent.Add(retryCost)
	return true
}
