package gateway

import (
	"context"
	"sync"
)

// A sharedCall lets concurrent callers share one call, but only one that starts after they arrive.
//
// Joining a call that is already under way would break strict serializability: its answer may have been
// decided before a commit that the newcomer has seen acknowledged. So newcomers gather for the next call,
// which starts when the current one ends.
type sharedCall[T any] struct {
	call func() (T, error)

	mutex   sync.Mutex
	next    *sharedResult[T]
	running bool
}

type sharedResult[T any] struct {
	done  chan struct{}
	value T
	err   error
}

func (s *sharedCall[T]) do(ctx context.Context) (value T, err error) {
	result := s.join()
	select {
	case <-result.done:
		return result.value, result.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

func (s *sharedCall[T]) join() *sharedResult[T] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next == nil {
		s.next = &sharedResult[T]{done: make(chan struct{})}
	}
	if !s.running {
		s.running = true
		go s.run()
	}
	return s.next
}

func (s *sharedCall[T]) run() {
	for {
		s.mutex.Lock()
		result := s.next
		s.next, s.running = nil, result != nil
		s.mutex.Unlock()
		if result == nil {
			return
		}
		result.value, result.err = s.call()
		close(result.done)
	}
}
