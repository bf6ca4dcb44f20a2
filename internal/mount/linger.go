package mount

import (
	"time"
)

const (
	// linger is how long the server keeps asking for the next request before it sleeps.
	linger = 100 * time.Microsecond
	// maxRest is the most requests for which it gives up lingering.
	maxRest = 64
	// startingRequests are answered without lingering. It spends CPU to save time, and so few take none that matters.
	startingRequests = 256
	// requestCost is about what one request costs the worker in CPU.
	requestCost = 20 * time.Microsecond
)

// lingerer decides when the server sleeps, and charges for the time that it is awake.
//
// A program that walks a tree sends each request a few microseconds after the last reply, and waking a
// sleeping thread for it costs ten times as much as answering. So the server lingers after a reply. When
// that does not pay, because the program is computing or waiting for a core, it lingers ever more rarely.
type lingerer struct {
	charge func(time.Duration)
	// resting counts the replies after which the server will not linger, and rest is its next value.
	resting, rest int
	// since is zero unless it is lingering.
	since  time.Time
	waited time.Duration
}

func newLingerer(charge func(time.Duration), resting int) lingerer {
	return lingerer{charge: charge, resting: resting}
}

// answered follows each request.
func (l *lingerer) answered() {
	l.charge(max(requestCost, l.waited))
	if !l.since.IsZero() {
		l.rest = 0
	}
	if l.since, l.waited = (time.Time{}), 0; l.resting > 0 {
		l.resting--
	} else {
		l.since = time.Now()
	}
}

// startOver follows a wait for something other than a request.
func (l *lingerer) startOver() {
	if !l.since.IsZero() {
		l.since = time.Now()
	}
}

// stay is called when no request is queued, and reports whether to ask again.
func (l *lingerer) stay() bool {
	if l.since.IsZero() {
		return false
	}
	if l.waited = time.Since(l.since); l.waited <= linger {
		return true
	}
	l.charge(linger)
	*l = lingerer{charge: l.charge, resting: l.rest, rest: min(2*l.rest+1, maxRest)}
	return false
}
