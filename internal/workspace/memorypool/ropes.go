package memorypool

import (
	"sync"

	"github.com/branchyard/branchyard/internal/base/rope"
)

// ropes counts the versions of large files that runs hold. They share most of their memory, even between tenants.
// The pool pays once for what any of them holds, and each tenant once for what its own do.
type ropes struct {
	mu       sync.Mutex // taken before Pool.mu
	all      rope.Tally
	byTenant map[string]*rope.Tally
}

// Crowded reports whether enough of the pool is taken for HoldRope to be worth its time, about 0.2 ms a MiB.
func (s Share) Crowded() bool { return s.pool != nil && s.pool.Used() > s.pool.size.Load()/4 }

// HoldRope counts the part of a rope that is not counted yet, until DropRope.
// It never refuses, so it is for a caller that has taken the rope's whole size and will give that back.
func (s Share) HoldRope(r rope.Rope) {
	s.tally(func(t *rope.Tally) int64 { return t.Add(r) })
}

// DropRope undoes one HoldRope.
func (s Share) DropRope(r rope.Rope) {
	s.tally(func(t *rope.Tally) int64 { return -t.Remove(r) })
}

func (s Share) tally(change func(*rope.Tally) int64) {
	p := s.pool
	if p == nil {
		return
	}
	p.ropes.mu.Lock()
	defer p.ropes.mu.Unlock()
	own := p.ropes.byTenant[s.tenant]
	if own == nil {
		own = new(rope.Tally)
		p.ropes.byTenant[s.tenant] = own
	}
	held, total := change(own), change(&p.ropes.all)
	if own.Empty() {
		delete(p.ropes.byTenant, s.tenant)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.add(s.tenant, held, total)
}
