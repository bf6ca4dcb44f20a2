package memorypool

import (
	"context"
	"fmt"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// work is the memory for computations, such as parsing a file. It is half as much again as the pool. Its holders wait
// for nothing, so anyone can safely wait for it, even a branch that has a loan.
type work struct {
	// parts counts it in fractions, so that its size can change.
	parts *semaphore.Weighted
	// turns lets only one of each tenant's computations wait at a time, so tenants alternate.
	turns sync.Map // of *semaphore.Weighted
}

const workParts = 1024

// Work waits until a computation may take some bytes, until it calls done. A large one runs alone.
// If it is larger than the pool, the error wraps limits.ErrExceeded and ENOMEM.
func (s Share) Work(ctx context.Context, bytes int64) (done func(), err error) {
	p := s.pool
	if p == nil {
		return func() {}, nil
	}
	size := p.size.Load()
	if bytes > size {
		return nil, fmt.Errorf("%w: parsing this file would take about %d MiB, and its worker has %d MiB for that: %w",
			limits.ErrExceeded, bytes>>20, size>>20, syscall.ENOMEM)
	}
	known, _ := p.work.turns.LoadOrStore(s.tenant, semaphore.NewWeighted(1))
	turn, parts := known.(*semaphore.Weighted), min(2*workParts*bytes/size+1, workParts)
	if err := turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer turn.Release(1)
	if err := p.work.parts.Acquire(ctx, parts); err != nil {
		return nil, err
	}
	return func() { p.work.parts.Release(parts) }, nil
}
