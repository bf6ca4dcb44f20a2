package sandbox

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
)

const (
	// The pool may hold this many idle sandboxes, or enough to make one and a half times as many as were lately in use.
	// Each tenant's use rises and falls by itself, and everyone's does when the cluster stalls, so a smaller pool would
	// keep throwing away what is soon wanted again.
	leastIdleLimit = 256
	// maxMakers is about how many sandboxes are made at once. The shapes that wait divide it by weight.
	maxMakers = 32
)

// pool matches commands with sandboxes of their shape.
//
// Making a sandbox takes locks that the whole machine shares, for longer the more sandboxes there are. If each
// command that found none idle made its own, a burst would queue on those locks while used sandboxes came back
// to nobody, and the surplus would slow the next. So a command waits for whichever comes first, a new sandbox or
// a used one. Only a few are made at a time, and none for a command that will get one that is being cleaned.
// Every shape gets at least one maker, so no tenant waits for another.
type pool struct {
	create  func(shape) (*sandbox, error)
	discard func(*sandbox)
	// busy counts the sandboxes that are being made or used.
	busy sync.WaitGroup

	mu     sync.Mutex
	idle   []*sandbox // longest idle first
	leased int
	// lately is the most that were leased, less what has faded.
	lately int
	// idleTenants is how many tenants had an idle sandbox at the last call of fade.
	idleTenants int
	queues      map[shape]*queue
	// weight is that of all the queues.
	weight int
	// The descriptors that connections have borrowed, by tenant and in all.
	borrowed    map[string]int
	allBorrowed int
}

// queue holds the commands of one shape that wait for a sandbox. It exists while it has any, or one is on its way.
type queue struct {
	waiting                  []chan offer
	weight, makers, cleaning int
}

type offer struct {
	sandbox *sandbox
	err     error
}

// take returns a sandbox that is ready for a command. The caller must give it back.
func (p *pool) take(ctx context.Context, shape shape, weight int) (*sandbox, error) {
	p.mu.Lock()
	for i, s := range slices.Backward(p.idle) {
		if s.shape == shape {
			p.idle = slices.Delete(p.idle, i, i+1)
			p.leased++
			p.mu.Unlock()
			return s, nil
		}
	}
	q := p.queue(shape)
	p.weight, q.weight = p.weight-q.weight+weight, weight
	turn := make(chan offer, 1)
	q.waiting = append(q.waiting, turn)
	p.staff(shape, q)
	p.mu.Unlock()

	stop := context.AfterFunc(ctx, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if at := slices.Index(q.waiting, turn); at >= 0 {
			q.waiting = slices.Delete(q.waiting, at, at+1)
			turn <- offer{err: ctx.Err()}
			p.staff(shape, q)
		}
	})
	defer stop()
	given := <-turn
	return given.sandbox, given.err
}

func (p *pool) queue(shape shape) *queue {
	if p.queues[shape] == nil {
		p.queues[shape] = &queue{}
	}
	return p.queues[shape]
}

// staff starts as many makers as a queue needs and may have, and removes the queue if it is finished.
func (p *pool) staff(shape shape, q *queue) {
	for ; q.makers < len(q.waiting)-q.cleaning && q.makers < max(1, maxMakers*q.weight/p.weight); q.makers++ {
		p.busy.Go(func() {
			s, err := p.create(shape)
			p.mu.Lock()
			p.pass(q, offer{s, err})
			q.makers--
			p.staff(shape, q)
			p.mu.Unlock()
			p.trim()
		})
	}
	if q.makers+q.cleaning == 0 {
		delete(p.queues, shape)
		p.weight -= q.weight
	}
}

// pass makes an offer to the command that has waited longest. If there is none, a sandbox becomes idle.
func (p *pool) pass(q *queue, given offer) {
	if len(q.waiting) > 0 {
		q.waiting[0] <- given
		if q.waiting = q.waiting[1:]; given.err == nil {
			p.leased++
		}
	} else if given.err == nil {
		p.idle = append(p.idle, given.sandbox)
	}
}

// giveBack ends the use of a sandbox, and discards it unless clean makes it ready again.
func (p *pool) giveBack(s *sandbox, clean func() bool) {
	p.mu.Lock()
	q := p.queue(s.shape)
	q.cleaning++
	p.mu.Unlock()
	ready := clean()
	p.mu.Lock()
	if p.leased--; ready {
		p.pass(q, offer{sandbox: s})
	}
	q.cleaning--
	p.staff(s.shape, q)
	p.mu.Unlock()
	if !ready {
		p.discard(s)
	}
	p.trim()
}

// trim discards the idle sandboxes that there is no room for.
func (p *pool) trim() {
	p.mu.Lock()
	p.lately = max(p.lately, p.leased)
	room := max(leastIdleLimit, p.lately*3/2-p.leased, p.spreadOfTenants())
	room = min(room, max(0, (files()-p.leased*filesInUse-p.allBorrowed)/filesIdle))
	surplus := slices.Clone(p.idle[:max(0, len(p.idle)-room)])
	p.idle = slices.Delete(p.idle, 0, len(surplus))
	p.mu.Unlock()
	for _, s := range surplus {
		p.discard(s)
	}
}

// spreadOfTenants returns about how far the sum of the tenants' own peaks lies above their use together. A tenant with
// n commands at random times seldom has 4√n more.
func (p *pool) spreadOfTenants() int {
	return min(int(4*math.Sqrt(float64(p.idleTenants*p.lately))), 2*p.lately)
}

// fade forgets a hundredth of the past use.
func (p *pool) fade() {
	p.mu.Lock()
	p.lately = p.lately * 99 / 100
	tenants := make(map[string]bool, p.idleTenants)
	for _, s := range p.idle {
		tenants[s.shape.tenant] = true
	}
	p.idleTenants = len(tenants)
	p.mu.Unlock()
	p.trim()
}

// evict discards the idle sandboxes that are unwanted.
func (p *pool) evict(unwanted func(*sandbox) bool) {
	var evicted sync.WaitGroup
	p.mu.Lock()
	p.idle = slices.DeleteFunc(p.idle, func(s *sandbox) bool {
		drop := unwanted(s)
		if drop {
			evicted.Go(func() { p.discard(s) })
		}
		return drop
	})
	p.mu.Unlock()
	evicted.Wait()
}

// shrink discards idle sandboxes, largest first, until they hold no more than some bytes of memory.
func (p *pool) shrink(keptBytes int64) {
	p.mu.Lock()
	idle := slices.Clone(p.idle)
	p.mu.Unlock()
	unwanted := map[*sandbox]int64{}
	for _, s := range idle {
		unwanted[s] = s.group.HeldBytes()
	}
	slices.SortFunc(idle, func(a, b *sandbox) int { return cmp.Compare(unwanted[a], unwanted[b]) })
	for _, s := range idle {
		if keptBytes -= unwanted[s]; keptBytes >= 0 {
			delete(unwanted, s)
		}
	}
	p.evict(func(s *sandbox) bool { return unwanted[s] > 0 })
}
