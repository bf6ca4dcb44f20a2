// Package fairqueue shares a resource among tenants in proportion to their weights.
//
// Queue is a pure state machine. Gate puts it in front of a number of slots, for goroutines.
package fairqueue

import (
	"container/heap"
	"errors"
)

// Cluster is the tenant of the cluster's own work, which goes before everything else and is never refused.
const Cluster = ""

// ErrFull says that a tenant has as much waiting as it may.
var ErrFull = errors.New("the tenant's queue is full")

// Options configures a Queue or a Gate.
type Options struct {
	// FIFO serves tenants in order of arrival, as a yardstick for benchmarks.
	FIFO bool
	// PerTenant is how many items one tenant may have waiting. Zero means 65,536.
	PerTenant int
	// Burst is the cost, for each unit of weight, by which a tenant that starts to wait goes ahead of those that were waiting.
	Burst float64
}

// A Queue does start-time fair queuing by cost. It is not safe for concurrent use.
//
// Each tenant has a tag: the service that it has had, divided by its weight. The waiting tenant with
// the lowest tag goes next, and the queue's virtual time is the tag of whoever went last. A tenant that
// starts to wait has its tag raised to the virtual time, so idling earns no credit beyond Options.Burst. Only starts are
// ordered, so a cost need not be known in advance: Charge adds what turns up later.
type Queue[T any] struct {
	options  Options
	flows    map[string]*flow[T]
	waiting  flowHeap[T]
	now      float64
	arrivals uint64
	length   int
}

type flow[T any] struct {
	tenant string
	weight float64
	tag    float64
	items  []entry[T]
	index  int // in the heap, while items is not empty
}

type entry[T any] struct {
	item    T
	cost    float64
	arrival uint64
}

// NewQueue returns an empty queue in which every tenant has weight 1.
func NewQueue[T any](options Options) *Queue[T] {
	if options.PerTenant == 0 {
		options.PerTenant = 1 << 16
	}
	return &Queue[T]{options: options, flows: map[string]*flow[T]{}, waiting: flowHeap[T]{fifo: options.FIFO}}
}

func (q *Queue[T]) flow(tenant string) *flow[T] {
	f := q.flows[tenant]
	if f == nil {
		f = &flow[T]{tenant: tenant, weight: 1}
		q.flows[tenant] = f
	}
	return f
}

// SetWeight sets a tenant's weight for all later service. Zero means 1.
func (q *Queue[T]) SetWeight(tenant string, weight uint32) {
	q.flow(tenant).weight = float64(max(weight, 1))
}

// Push adds an item behind the tenant's others, or returns ErrFull. Cost is in any one unit.
func (q *Queue[T]) Push(tenant string, cost uint64, item T) error {
	f := q.flow(tenant)
	if tenant != Cluster && len(f.items) >= q.options.PerTenant {
		return ErrFull
	}
	q.arrivals++
	q.length++
	f.items = append(f.items, entry[T]{item, float64(cost), q.arrivals})
	if len(f.items) == 1 {
		f.tag = max(f.tag, q.now-q.options.Burst)
		heap.Push(&q.waiting, f)
	}
	return nil
}

// First returns the item that has waited longest of a tenant's.
func (q *Queue[T]) First(tenant string) (item T, ok bool) {
	if items := q.flow(tenant).items; len(items) > 0 {
		return items[0].item, true
	}
	return item, false
}

// Pop removes the item whose turn it is, and charges its tenant.
func (q *Queue[T]) Pop() (tenant string, item T, ok bool) {
	if q.length == 0 {
		return "", item, false
	}
	f := q.waiting.flows[0]
	next := f.items[0]
	q.serve(f, next.cost)
	q.removeAt(f, 0)
	return f.tenant, next.item, true
}

// Remove drops the tenant's first item that matches, at no charge, and reports whether there was one.
func (q *Queue[T]) Remove(tenant string, matches func(T) bool) bool {
	f := q.flow(tenant)
	for i := range f.items {
		if matches(f.items[i].item) {
			q.removeAt(f, i)
			return true
		}
	}
	return false
}

// Charge adds cost that was not known when the tenant's work started.
func (q *Queue[T]) Charge(tenant string, cost uint64) {
	f := q.flow(tenant)
	f.tag += float64(cost) / f.weight
	if len(f.items) > 0 {
		heap.Fix(&q.waiting, f.index)
	}
}

// Len returns how many items wait.
func (q *Queue[T]) Len() int { return q.length }

// Waiting returns how many of a tenant's items wait.
func (q *Queue[T]) Waiting(tenant string) int { return len(q.flow(tenant).items) }

func (q *Queue[T]) serve(f *flow[T], cost float64) {
	if f.tenant != Cluster {
		q.now = max(q.now, f.tag)
		f.tag += cost / f.weight
	}
}

func (q *Queue[T]) removeAt(f *flow[T], i int) {
	q.length--
	copy(f.items[1:], f.items[:i])
	f.items[0] = entry[T]{}
	if len(f.items) == 1 {
		f.items = f.items[:0]
		heap.Remove(&q.waiting, f.index)
		return
	}
	f.items = f.items[1:]
	heap.Fix(&q.waiting, f.index)
}

// flowHeap orders the tenants that have something waiting.
type flowHeap[T any] struct {
	flows []*flow[T]
	fifo  bool
}

func (h *flowHeap[T]) Len() int { return len(h.flows) }

func (h *flowHeap[T]) Less(i, j int) bool {
	a, b := h.flows[i], h.flows[j]
	switch {
	case a.tenant == Cluster || b.tenant == Cluster:
		return a.tenant == Cluster
	case h.fifo || a.tag == b.tag:
		return a.items[0].arrival < b.items[0].arrival
	}
	return a.tag < b.tag
}

func (h *flowHeap[T]) Swap(i, j int) {
	h.flows[i], h.flows[j] = h.flows[j], h.flows[i]
	h.flows[i].index, h.flows[j].index = i, j
}

func (h *flowHeap[T]) Push(x any) {
	f := x.(*flow[T])
	f.index = len(h.flows)
	h.flows = append(h.flows, f)
}

func (h *flowHeap[T]) Pop() any {
	last := len(h.flows) - 1
	f := h.flows[last]
	h.flows = h.flows[:last]
	return f
}
