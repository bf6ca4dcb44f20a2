// Package cache is a map that is bounded by the weight of what it holds.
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
	losses     uint64
}

type item[V any] struct {
	value  V
	weight int64
}

// New returns an empty cache. It passes its capacity by two items at most.
func New[K comparable, V any](capacity int64) *Cache[K, V] {
	return &Cache[K, V]{young: map[K]item[V]{}, capacity: capacity}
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
		c.losses++
	}
	delete(c.old, key)
	c.young[key] = item[V]{value, weight}
	c.weight += weight
}

// Delete forgets key.
func (c *Cache[K, V]) Delete(key K) {
	c.losses++
	c.weight -= c.young[key].weight
	delete(c.young, key)
	delete(c.old, key)
}

// Clear forgets everything.
func (c *Cache[K, V]) Clear() {
	c.losses++
	c.young, c.old, c.weight = map[K]item[V]{}, nil, 0
}

// Losses returns a number that changes whenever a key may have been forgotten. While it stays the same,
// a key that is absent has not been put.
func (c *Cache[K, V]) Losses() uint64 { return c.losses }

// Crowded reports whether the cache has begun to make room by forgetting, or is about to.
func (c *Cache[K, V]) Crowded() bool { return c.old != nil || c.weight > c.capacity/16*7 }
