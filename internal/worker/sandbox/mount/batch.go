package mount

import (
	"errors"
	"slices"
)

// maxOvertaking is how many requests may be read while one is postponed.
const maxOvertaking = 24

// errPostponed is what a handler returns once it has postponed its request. The kernel never sees it.
var errPostponed = errors.New("postponed")

// batch lets the requests of a program's threads wait for the stores together, though one goroutine answers them.
//
// A handler that would have to wait notes what it needs and postpones its request. The server goes on to those that
// are queued, fetches all that was noted, and then runs each postponed handler again. Until then such a request has
// not touched the branch, so it is as if the kernel still held it.
type batch struct {
	requests [][]byte
	fetch    func()
	// read counts the requests since the first was postponed.
	read int
	// postponing is set by the handler in progress, and finishing while none may.
	postponing, finishing bool
}

// postpone asks for the request in progress to be handled again after fetch, which is the same for a whole batch.
func (b *batch) postpone(fetch func()) error {
	b.fetch, b.postponing = fetch, true
	return errPostponed
}

// take follows each handler. It keeps the request if that was postponed, and reports whether it was.
func (b *batch) take(request []byte) bool {
	taken := b.postponing
	if b.postponing = false; taken {
		b.requests = append(b.requests, slices.Clone(request))
	}
	if len(b.requests) > 0 {
		b.read++
	}
	return taken
}

func (b *batch) overdue() bool { return b.read > maxOvertaking }

func (b *batch) finish(answer func(request []byte)) {
	if len(b.requests) == 0 {
		return
	}
	b.fetch()
	b.finishing = true
	for _, request := range b.requests {
		answer(request)
	}
	*b = batch{}
}
