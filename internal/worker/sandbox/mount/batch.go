package mount

import (
	"errors"
	"slices"

	"github.com/branchyard/branchyard/internal/base/workpool"
)

const (
	// maxPostponed is how many requests may wait for the stores while others are answered.
	maxPostponed = 24
	// maxOvertaking is how many requests may be read before a postponed one's fetch begins.
	maxOvertaking = 24
)

// errPostponed is what a handler returns once it has postponed its request. The kernel never sees it.
var errPostponed = errors.New("postponed")

var fetchers workpool.Crew

// A batch is some requests that wait for the stores together, while the server goes on answering others.
//
// A handler that would have to wait notes what it needs and postpones its request. Once the queue is empty, another
// goroutine fetches all that was noted, and then runs each postponed handler again. Until then such a request has
// not touched the branch, so it is as if the kernel still held it.
type batch struct {
	mount    *Mount
	needs    needs
	requests [][]byte
	// read counts the requests since the first was postponed.
	read    int
	fetched chan struct{}
}

// batches holds a connection's postponed requests. The connection's lock guards it.
type batches struct {
	// filling is nil unless a request has been postponed since the last fetch began.
	filling  *batch
	fetching []*batch
	count    int // of the requests in all of them
	// postponing is set by the handler in progress, and finishing while none may.
	postponing, finishing bool
}

func (s *batches) mayPostpone() bool { return !s.finishing && s.count < maxPostponed }

// postpone has the request in progress handled again later. The handler adds what it needs to the result, and returns
// errPostponed.
func (s *batches) postpone(m *Mount) *needs {
	if s.filling == nil {
		s.filling = &batch{mount: m, fetched: make(chan struct{})}
	}
	s.postponing = true
	return &s.filling.needs
}

// take follows each handler. It keeps the request if that was postponed, and reports whether it was.
func (s *batches) take(request []byte) bool {
	if s.filling == nil {
		return false
	}
	s.filling.read++
	taken := s.postponing
	if taken {
		s.filling.requests = append(s.filling.requests, slices.Clone(request))
		s.count++
		s.postponing = false
	}
	return taken
}

func (s *batches) overdue() bool {
	return s.filling != nil && (s.filling.read > maxOvertaking || s.count == maxPostponed)
}

// startFetch begins the fetch of the batch that is filling.
func (c *connection) startFetch() {
	next := c.batches.filling
	c.batches.filling, c.batches.fetching = nil, append(c.batches.fetching, next)
	fetchers.Go(func() {
		next.mount.fetch(next.needs)
		next.mount, next.needs = nil, needs{} // an idle goroutine may keep its job, and must not keep the branch
		close(next.fetched)
		c.lockAhead()
		defer c.answering.Unlock()
		_ = c.device.use(func(device int) { c.finish(device, next) }) // an ended connection needs no answer
	})
}

// finish answers the requests of a batch that has been fetched, unless that has been done.
func (c *connection) finish(device int, fetched *batch) {
	at := slices.Index(c.batches.fetching, fetched)
	if at < 0 {
		return
	}
	b := spareBuffers.Get().(*buffers)
	defer spareBuffers.Put(b)
	c.batches.fetching = slices.Delete(c.batches.fetching, at, at+1)
	c.batches.finishing = true
	for _, request := range fetched.requests {
		c.answer(device, b, request)
	}
	c.senders.flush()
	c.batches.finishing = false
	c.batches.count -= len(fetched.requests)
}

// finishAll answers every postponed request.
func (c *connection) finishAll(device int) {
	for len(c.batches.fetching) > 0 {
		<-c.batches.fetching[0].fetched
		c.finish(device, c.batches.fetching[0])
	}
}
