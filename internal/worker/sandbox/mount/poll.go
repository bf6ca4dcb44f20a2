package mount

import (
	"time"
)

const (
	// pollFor is how long the server keeps asking for the next request before it sleeps.
	pollFor = 100 * time.Microsecond
	// maxRest is the most requests for which it gives up polling.
	maxRest = 64
	// startingRequests are answered without polling. It spends CPU to save time, and so few take none that matters.
	startingRequests = 256
	// paysAfter is how many requests in a row polling must find, for the server to count as busy.
	paysAfter = 4
	// requestCost is about what one request costs the worker in CPU.
	requestCost = 20 * time.Microsecond
)

// busyPoller decides when the server sleeps, and charges for the time that it is awake.
//
// A program that walks a tree sends each request a few microseconds after the last reply, and waking a
// sleeping thread for it costs ten times as much as answering. So the server polls after a reply. When
// that does not pay, because the program is computing or waiting for a core, it polls ever more rarely.
type busyPoller struct {
	charge func(time.Duration)
	// resting counts the replies after which the server will not poll, and rest is its next value.
	resting, rest int
	// since is zero unless it is polling.
	since  time.Time
	waited time.Duration
	// found counts the requests since it last gave up.
	found int
}

func newBusyPoller(charge func(time.Duration), resting int) busyPoller {
	return busyPoller{charge: charge, resting: resting}
}

// answered follows each request.
func (p *busyPoller) answered() {
	p.charge(max(requestCost, p.waited))
	if !p.since.IsZero() {
		p.rest = 0
		p.found++
	}
	if p.since, p.waited = (time.Time{}), 0; p.resting > 0 {
		p.resting--
	} else {
		p.since = time.Now()
	}
}

func (p *busyPoller) pays() bool { return p.found >= paysAfter }

// stop leaves the processor to a fetch, without counting that against polling.
func (p *busyPoller) stop() { p.since, p.found = time.Time{}, 0 }

// stay is called when no request is queued, and reports whether to ask again.
func (p *busyPoller) stay() bool {
	if p.since.IsZero() {
		return false
	}
	if p.waited = time.Since(p.since); p.waited <= pollFor {
		return true
	}
	p.charge(pollFor)
	*p = busyPoller{charge: p.charge, resting: p.rest, rest: min(2*p.rest+1, maxRest)}
	return false
}
