package storeclient

import (
	"cmp"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/base/cache"
	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Keeping a cache true while commits flow
//
// Each cached entry or listing is known to be true over a range of versions, and answers only for those. A cache that
// follows changes also has a cursor in each shard's change log. The cursors go along with the reads that it makes anyway,
// and each reply lists what has changed since. An item stays open, and its range grows with its shard's cursor, until a
// reply names it or says that the log has a gap. So nothing is pushed, and a lost or late reply costs only a lookup.

// validity is the range of versions at which an item is true. The cache's mutex guards it.
type validity struct {
	from, through uint64
	shard         int32
	// open is set if the cache has been told of no change after through.
	open bool
	// reusedAt is the newest version at which it was wanted while open.
	reusedAt uint64
}

// A changeCursor says that the cache has been told of all of a shard's changes after since, up to through.
type changeCursor struct {
	since, through uint64
	heard          time.Time
}

// pathCache holds one version of each path and listing that was read lately, with the content of small files.
type pathCache struct {
	runtime tasks.Runtime
	largest int // the weight of an item

	mutex sync.Mutex
	table *cache.Table[*file] // by tag
	// recent has, for the low bits of each tag, a version after which no change has been heard of. An item that
	// arrives after the news of its change is found out by this. It is nil unless the cache follows changes.
	recent  *[1 << 17]uint64
	cursors []changeCursor // by shard
	budget  changeBudget
	reuse   reuse
}

func newPathCache(runtime tasks.Runtime, capacity int64) *pathCache {
	table := cache.NewTable[*file](capacity, runtime.Uint64(), nil)
	return &pathCache{runtime: runtime, largest: int(capacity / 8), table: table}
}

func (c *pathCache) resize(capacity int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.table.Resize(capacity)
}

// FollowChanges lets reads be answered from the cache, with no call. It suits a client that reads all the time, and
// must come before the first read. A read below the history's horizon may then give its true answer, not ErrCollected.
func (c *Client) FollowChanges() { c.files.recent = new([1 << 17]uint64) }

// isOpen and holds need the mutex.
func (c *pathCache) isOpen(v *validity) bool { return v.open && v.through >= c.cursors[v.shard].since }

func (c *pathCache) holds(v *validity, version uint64) bool {
	return v.from <= version && (version <= v.through || c.isOpen(v) && version <= c.cursors[v.shard].through)
}

// find needs the mutex. Two names may have one tag.
func (c *pathCache) find(key uint64, path string, listing bool) *file {
	f, _ := c.table.Get(key)
	if f == nil || string(f.path) != path || (f.listing != nil) != listing {
		return nil
	}
	return f
}

// answers needs the mutex. An item is current if no change to it was known as lately as a store itself may be behind.
func (c *pathCache) answers(f *file, version uint64, onlyCurrent bool) bool {
	if f == nil || c.recent == nil {
		return false
	}
	c.budget.earn()
	if c.isOpen(&f.validity) {
		c.reuse.note(f, version)
	}
	if !c.holds(&f.validity, version) {
		return false
	}
	return !onlyCurrent || c.isOpen(&f.validity) && c.runtime.Since(c.cursors[f.shard].heard) < storeapi.FeedRest
}

// entry returns what is at a path, or nil if that is not known.
func (c *pathCache) entry(path string, version uint64, onlyCurrent bool) *pb.Entry {
	tag := storeapi.PathTag(path)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if f := c.find(uint64(tag), path, false); c.answers(f, version, onlyCurrent) {
		return &f.entry
	}
	return nil
}

// recall finds any version of some small files, in passes whose loads do not depend on each other.
func (c *pathCache) recall(paths []wanted) {
	for i := range paths {
		paths[i].tag = storeapi.PathTag(paths[i].name)
	}
	c.mutex.Lock()
	for i := range paths {
		c.table.Touch(uint64(paths[i].tag))
	}
	for i := range paths {
		paths[i].known, _ = c.table.Get(uint64(paths[i].tag))
	}
	c.mutex.Unlock()
	for i := range paths {
		if f := paths[i].known; f != nil {
			cache.Touch(uint64(len(f.path)+len(f.entry.Content)) + f.entry.Version)
		}
	}
	for i := range paths {
		if f := paths[i].known; f != nil && (string(f.path) != paths[i].name || !f.entry.HasContent) {
			paths[i].known = nil
		}
	}
}

// keep caches what a store has said of a path at a version. Either nobody else has f yet, or it came from the cache.
func (c *pathCache) keep(path string, f *file, version uint64) {
	if f.path == nil {
		f.path = append(f.short[:0], path...)
		f.from = cmp.Or(f.from, version)
		// A store may have forgotten when a path was removed.
		if f.entry.Kind != pb.Entry_MISSING && f.entry.Version != 0 {
			f.from = f.entry.Version
		}
	}
	if !f.complete() || f.weight() > c.largest {
		return
	}
	tag, space := storeapi.PathTag(path), pb.Space_PATHS
	if f.listing != nil {
		tag, space = storeapi.ListingTag(path), pb.Space_CONTEXT // a directory's entries are placed by its whole name
	}
	key := tableKey(tag, f.removed)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	old := c.find(key, path, f.listing != nil)
	if old != nil && (old.through > version || c.isOpen(&old.validity) && c.holds(&old.validity, version)) {
		return
	}
	f.through, f.open = version, false
	if len(c.cursors) > 0 && !f.removed {
		f.shard = int32(storeapi.ShardOf(space, path, len(c.cursors)))
		f.open = min(c.recent[tag%uint32(len(c.recent))], c.cursors[f.shard].through) <= version
	}
	c.table.Put(key, f, uint32(f.weight()))
}

// keepAncestors caches that there are directories above a path which exists. Their entries have no version.
func (c *pathCache) keepAncestors(path string, version uint64) {
	if c.recent == nil {
		return
	}
	for dir := keys.Parent(path); dir != "" && c.entry(dir, version, false) == nil; dir = keys.Parent(dir) {
		c.keep(dir, &file{entry: pb.Entry{Kind: pb.Entry_DIRECTORY}}, version)
	}
}

// changesAfter returns the cursors for a request to carry, or nil if it need not.
func (c *pathCache) changesAfter(shards int) []uint64 {
	if c.recent == nil {
		return nil
	}
	now := c.runtime.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.budget.ask(now) {
		return nil
	}
	if len(c.cursors) == 0 {
		c.cursors = make([]changeCursor, shards)
	}
	return c.positions()
}

// positions needs the mutex.
func (c *pathCache) positions() []uint64 {
	after := make([]uint64, len(c.cursors))
	for shard := range after {
		after[shard] = c.cursors[shard].through
	}
	return after
}

// apply takes the reply to any earlier changesAfter. It may be nil.
func (c *pathCache) apply(changes *pb.PathChanges) {
	if changes == nil {
		return
	}
	now := c.runtime.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.budget.pay(changes)
	if len(changes.Through) != len(c.cursors) {
		return
	}
	var newest uint64
	for _, through := range changes.Through {
		newest = max(newest, through)
	}
	for _, tag := range changes.Tags {
		c.table.Touch(uint64(tag))
		slot := &c.recent[tag%uint32(len(c.recent))]
		*slot = max(*slot, newest)
	}
	for _, tag := range changes.Tags {
		if f, _ := c.table.Get(uint64(tag)); f != nil && c.isOpen(&f.validity) && changes.Through[f.shard] > f.through {
			f.through, f.open = max(f.through, c.cursors[f.shard].through), false
		}
	}
	for _, shard := range changes.Gaps {
		if at := &c.cursors[shard]; changes.Through[shard] > at.through {
			at.since = changes.Through[shard]
		}
	}
	for shard, through := range changes.Through {
		if at := &c.cursors[shard]; through != 0 && through >= at.through {
			at.through, at.heard = through, now
		}
	}
}
