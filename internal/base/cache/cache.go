// Package cache has maps that are bounded by the weight of what they hold.
package cache

// A Cache keeps what was used recently, in two generations. When the young one holds half the capacity,
// the old one is dropped whole and the young one takes its place. That approximates least-recently-used
// with no list to maintain, and what it evicts depends only on the order of calls.
//
// It is not safe for concurrent use.
type Cache[K comparable, V any] struct {
	young, old map[K]item[V]
	weight     int64 // of the young generation
	capacity   int64
}

type item[V any] struct {
	value  V
	weight int64
}

// New returns an empty cache. It passes its capacity by two items at most.
func New[K comparable, V any](capacity int64) *Cache[K, V] {
	return &Cache[K, V]{young: map[K]item[V]{}, capacity: capacity}
}

// Resize drops the generations that no longer fit.
func (c *Cache[K, V]) Resize(capacity int64) {
	if capacity < c.capacity {
		c.old = nil
		if c.weight > capacity/2 {
			c.young, c.weight = map[K]item[V]{}, 0
		}
	}
	c.capacity = capacity
}

// Get returns the value for key, and counts as a use of it.
func (c *Cache[K, V]) Get(key K) (V, bool) {
	found, ok := c.young[key]
	if !ok {
		if found, ok = c.old[key]; ok {
			c.Put(key, found.value, found.weight)
		}
	}
	return found.value, ok
}

// Put sets the value for key.
func (c *Cache[K, V]) Put(key K, value V, weight int64) {
	c.weight -= c.young[key].weight
	if c.weight+weight > c.capacity/2 && c.weight > 0 {
		c.young, c.old, c.weight = make(map[K]item[V], len(c.young)), c.young, 0
	}
	delete(c.old, key)
	c.young[key] = item[V]{value, weight}
	c.weight += weight
}
