// Package budget shares a number of bytes among tenants, none of which can be made to give any back.
package budget

import (
	"container/list"
	"context"
	"sync"
)

// A Pool lets a tenant hold as much as it leaves free, so there is room for the next however long the others keep theirs.
// One that holds nothing may take all that is free, and an empty pool grants any size. It is safe for concurrent use.
type Pool struct {
	mutex   sync.Mutex
	free    int64
	held    map[string]int64      // by the tenants that hold any
	short   map[string]uint64     // see Shortages
	waiting map[string]*list.List // of *waiter, for the tenants that have any
}

type waiter struct {
	bytes   int64
	granted chan struct{}
}

// New returns a pool of a size.
func New(bytes int64) *Pool {
	return &Pool{free: bytes, held: map[string]int64{}, short: map[string]uint64{}, waiting: map[string]*list.List{}}
}

func (p *Pool) fits(tenant string, bytes int64) bool {
	if held := p.held[tenant]; held > 0 {
		return held+bytes <= p.free-bytes
	}
	return bytes <= p.free || len(p.held) == 0
}

func (p *Pool) add(tenant string, bytes int64) {
	p.free -= bytes
	if p.held[tenant] += bytes; p.held[tenant] == 0 {
		delete(p.held, tenant)
		delete(p.short, tenant)
	}
}

// TryTake takes some bytes if it need not wait, and reports whether it did.
func (p *Pool) TryTake(tenant string, bytes int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.tryTake(tenant, bytes)
}

func (p *Pool) tryTake(tenant string, bytes int64) bool {
	if p.waiting[tenant] != nil || !p.fits(tenant, bytes) {
		if p.held[tenant] > 0 {
			p.short[tenant]++
		}
		return false
	}
	p.add(tenant, bytes)
	return true
}

// Take waits for some bytes behind the tenant's earlier calls, until ctx ends. It reports whether it got them.
func (p *Pool) Take(ctx context.Context, tenant string, bytes int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.tryTake(tenant, bytes) {
		return true
	} else if p.waiting[tenant] == nil {
		p.waiting[tenant] = list.New()
	}
	granted := make(chan struct{})
	place := p.waiting[tenant].PushBack(&waiter{bytes, granted})
	p.mutex.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
	}
	p.mutex.Lock()
	select {
	case <-granted:
		return true
	default:
		p.leave(tenant, place)
		p.grant()
		return false
	}
}

func (p *Pool) leave(tenant string, place *list.Element) {
	line := p.waiting[tenant]
	if line.Remove(place); line.Len() == 0 {
		delete(p.waiting, tenant)
	}
}

// Shortages returns how often a tenant has found no room since it last held nothing.
func (p *Pool) Shortages(tenant string) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.short[tenant]
}

// Force counts bytes that must be held, whether or not they fit.
func (p *Pool) Force(tenant string, bytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.add(tenant, bytes)
}

// Give returns bytes that were taken.
func (p *Pool) Give(tenant string, bytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.add(tenant, -bytes)
	p.grant()
}

// grant serves the waiters that fit, first those of the tenant that holds least.
func (p *Pool) grant() {
	for {
		var tenant string
		var next *list.Element
		for name, line := range p.waiting {
			if first := line.Front(); p.fits(name, first.Value.(*waiter).bytes) && (next == nil || p.held[name] < p.held[tenant]) {
				tenant, next = name, first
			}
		}
		if next == nil {
			return
		}
		w := next.Value.(*waiter)
		p.leave(tenant, next)
		p.add(tenant, w.bytes)
		close(w.granted)
	}
}
