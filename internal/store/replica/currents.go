package replica

import (
	"slices"
	"sync"

	"github.com/branchyard/branchyard/internal/base/cache"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// lookupBatch is how many names are looked for under one hold of the lock.
const lookupBatch = 32

// currents caches the current entries of one shard. Applying the log writes through it.
type currents struct {
	// All shards share one mutex, because taking a lock ends the overlap of a batch's cache misses.
	// It also guards changes to the shard's position, and its field cold.
	*sync.Mutex
	table *cache.Table[current]
	// lost is at least the version of every change that was not cached, or no longer is.
	lost uint64
}

func newCurrents(mutex *sync.Mutex, capacity int64, seed uint64) *currents {
	c := &currents{Mutex: mutex}
	c.table = cache.NewTable(capacity, seed, func(gone current) { c.lost = max(c.lost, gone.version()) })
	return c
}

// remember needs the mutex.
func (c *currents) remember(hash uint64, entry current) {
	const overhead = 80
	c.table.Put(hash, entry, uint32(overhead+len(entry)))
}

// evict drops a name that has changed, up to a version. It needs the mutex.
func (c *currents) evict(hash, version uint64) {
	c.table.Delete(hash)
	c.lost = max(c.lost, version)
}

// offer caches an entry that was read from the rows at a version. Every change since then has been put in
// the cache, so if none of those was lost and the name is absent, the entry still holds.
// A rewrite that was cached without its predecessor learns from it where their piece is.
func (c *currents) offer(n name, entry current, version uint64) {
	hash := n.hash()
	c.Lock()
	defer c.Unlock()
	switch cached, present := c.table.Get(hash); {
	case !present && c.lost <= version:
		c.remember(hash, entry)
	case present && len(cached.delta()) > 0 && cached.location() == location{}:
		cached = slices.Clone(cached)
		cached.inherit(entry)
		c.remember(hash, cached)
	}
}

// relocate corrects where a current's piece is, if that current is still cached.
func (c *currents) relocate(hash uint64, entry current, at location) {
	c.Lock()
	defer c.Unlock()
	if cached, _ := c.table.Get(hash); cached != nil && &cached[0] == &entry[0] {
		moved := slices.Clone(entry)
		moved.locate(at)
		c.remember(hash, moved)
	}
}

// forget empties the cache as the shard reaches a version, and has it filled again in the background.
// It needs the cache's mutex.
func (s *shard) forget(version uint64) {
	s.currents.table.Clear()
	s.currents.lost = max(s.currents.lost, version)
	s.cold = spaceKey(s.number, pb.Space_PATHS)
}

// A sighting is what a cache held for a name's hash, and where its shard was then.
type sighting struct {
	shard *shard
	name  name
	hash  uint64
	found current
	at    *position
}

func sightingOf(s *shard, n name) sighting { return sighting{shard: s, name: n, hash: n.hash()} }

// sight fills in some sightings, in passes whose loads do not depend on each other.
func (r *Replica) sight(sightings []sighting) {
	r.caching.Lock()
	for i := range sightings {
		sightings[i].shard.currents.table.Touch(sightings[i].hash)
	}
	for i := range sightings {
		seen := &sightings[i]
		seen.found, _ = seen.shard.currents.table.Get(seen.hash)
		seen.at = seen.shard.at.Load()
	}
	r.caching.Unlock()
	for i := range sightings {
		if found := sightings[i].found; found != nil {
			cache.Touch(uint64(found[0] + found[len(found)/2] + found[len(found)-1]))
		}
	}
}

// resolve returns what a sighted name stands for at a version that its shard had reached.
func (r *Replica) resolve(seen *sighting, version uint64, onlyCurrent bool) (found current, err error) {
	if found = seen.found; seen.at == nil {
		return nil, ErrNotHeld
	} else if seen.at.version < version {
		return nil, BehindError{seen.shard.number}
	}
	if !found.is(seen.name) {
		if found, err = r.loadCurrent(seen.shard, seen.name, seen.at.version); err != nil {
			return nil, err
		}
		seen.shard.currents.offer(seen.name, found, seen.at.version)
	}
	if found.version() <= version {
		return found, nil
	} else if onlyCurrent {
		return nil, storeapi.ErrSuperseded
	}
	return r.loadCurrent(seen.shard, seen.name, version)
}

// find is sight and resolve for one name.
func (r *Replica) find(s *shard, n name, version uint64) (current, error) {
	sightings := []sighting{sightingOf(s, n)}
	r.sight(sightings)
	return r.resolve(&sightings[0], version, false)
}

func (r *Replica) loadCurrent(s *shard, n name, version uint64) (current, error) {
	entry, err := r.entryAt(s, n, version)
	if err != nil {
		return nil, err
	}
	c := newCurrent(n, entry)
	if piece, staged := c.piece(s.number); staged {
		var at location
		at, _, err = r.locateIn(tablePieces, piece)
		c.locate(at)
	}
	return c, err
}
