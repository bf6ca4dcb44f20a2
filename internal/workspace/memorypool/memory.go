// Package memorypool shares a worker's memory among the tenants whose runs hold large things in it.
//
// Anyone may fill the pool. Once it is full, a tenant may still take up to an equal part of it, so one
// tenant's greed fails only its own calls. The total can then pass the pool's size, by a factor that grows
// only with the logarithm of the number of tenants: the second may add a half, the third a third.
package memorypool

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// A Pool counts bytes. It allocates none of them, and is safe for concurrent use.
type Pool struct {
	size  atomic.Int64
	work  work
	ropes ropes
	// listings is counted apart, since it may be far larger than the rest, and must not crowd that out.
	listings *Pool

	mu    sync.Mutex
	total int64
	held  map[string]int64 // only tenants that hold something
}

// NewPool returns an empty pool.
func NewPool(size int64) *Pool {
	p := &Pool{held: map[string]int64{}, ropes: ropes{byTenant: map[string]*rope.Tally{}}}
	p.listings = &Pool{held: map[string]int64{}}
	p.listings.Resize(size)
	p.work.parts = semaphore.NewWeighted(workParts)
	p.Resize(size)
	return p
}

// Resize applies to what is taken from now on.
func (p *Pool) Resize(size int64) { p.size.Store(size) }

// Listings returns the pool for the names in directories that branches have listed. It starts with the same size.
func (p *Pool) Listings() *Pool {
	if p == nil {
		return nil
	}
	return p.listings
}

// Used returns how much is taken.
func (p *Pool) Used() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.total
}

// A Share is one tenant's way into a pool. The zero Share, and that of a nil pool, has no bound.
type Share struct {
	pool   *Pool
	tenant string
}

// For returns a tenant's share.
func (p *Pool) For(tenant string) Share { return Share{p, tenant} }

// Listings returns the same tenant's share of the pool's Listings.
func (s Share) Listings() Share { return s.pool.Listings().For(s.tenant) }

// Held returns how much the tenant has taken.
func (s Share) Held() int64 {
	if s.pool == nil {
		return 0
	}
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	return s.pool.held[s.tenant]
}

// Take counts more bytes, or returns an error that wraps limits.ErrExceeded and ENOMEM.
func (s Share) Take(bytes int64) error {
	p := s.pool
	if p == nil || bytes == 0 {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	held, tenants := p.held[s.tenant], int64(len(p.held))
	if held == 0 {
		tenants++
	}
	if size := p.size.Load(); p.total+bytes > size && held+bytes > size/tenants {
		return fmt.Errorf("%w: the runs of tenant %s hold %d MiB of this worker's memory, and it has no room for %d KiB more: %w",
			limits.ErrExceeded, s.tenant, held>>20, bytes>>10, syscall.ENOMEM)
	}
	p.add(s.tenant, bytes, bytes)
	return nil
}

// Give returns bytes that were taken.
func (s Share) Give(bytes int64) {
	p := s.pool
	if p == nil || bytes == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.add(s.tenant, -bytes, -bytes)
}

// CouldHold reports whether Take would allow some bytes once all others have been given back.
func (s Share) CouldHold(bytes int64) bool { return s.pool == nil || bytes <= s.pool.size.Load() }

func (p *Pool) add(tenant string, held, total int64) {
	p.total += total
	if p.held[tenant] += held; p.held[tenant] == 0 {
		delete(p.held, tenant)
	}
}
