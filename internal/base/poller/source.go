package poller

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/base/workpool"
)

var handlers workpool.Crew

// A Source is a descriptor with a handler for its input. It has no goroutine while there is none.
type Source struct {
	// HandlesEnd has the handler called also when a pipe ends with nothing in it.
	HandlesEnd bool

	descriptor
	handle func()
	// events counts those that the handler has yet to look into.
	events   atomic.Int64
	handling sync.WaitGroup
}

// Watch takes over a descriptor that does not block, even if it fails. It has handle called whenever input arrives.
// handle must take all that there is. It may block, and is never called twice at once.
func (s *Source) Watch(fd int, handle func()) error {
	s.handle = handle
	return s.register(fd, s.notify)
}

func (s *Source) notify(events uint32) {
	if events&unix.EPOLLIN == 0 && !s.HandlesEnd {
		return
	}
	if s.events.Add(1) == 1 {
		s.handling.Add(1)
		handlers.Go(s.handleAll)
	}
}

func (s *Source) handleAll() {
	defer s.handling.Done()
	for seen := s.events.Load(); seen > 0; seen = s.events.Add(-seen) {
		s.handle()
	}
}

// Close closes the descriptor and waits for the handler to return. It may be called again, but not by the handler.
func (s *Source) Close() {
	s.close(unix.Close)
	s.handling.Wait()
}
