package buildcache

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

const (
	// lowDiskBytes is the free space under which live programs may not hold more than their tenant's limit.
	lowDiskBytes = 2 << 30
	// overdraft is how many times the limit, or the default if that is more, one folder may reach under live programs.
	overdraft = 4
	// The caches that no program uses may hold this many times what is still free on their disk, or else smallBytes.
	heldPerFree, smallBytes = 4, 16 << 20
)

// ErrFull stops the programs that hold a cache which has grown too far.
var ErrFull = errors.New("the build cache that this run was using grew far past its tenant's --cache")

// A schedule says when a tenant's folders are measured. No quota that every machine has can bound a folder, so they
// are measured when the disk's free space has fallen, which is one cheap call, and otherwise now and then.
type schedule struct {
	// used is set if a program may have written to them since the last time.
	used bool
	next time.Time
	// highestFree is the most room that the disk has had since then.
	highestFree int64
}

func (s *schedule) due(now time.Time, free, limit int64) bool {
	s.highestFree = max(s.highestFree, free)
	return s.used && (s.highestFree-free >= limit/8 || !now.Before(s.next))
}

// Maintain trims the caches that have grown past their limits, and deletes the folders that nobody uses.
// It is to be called a few times a second, from one goroutine.
func (c *Caches) Maintain(now time.Time) error { return c.maintainFor(now, c.Free()) }

func (c *Caches) maintainFor(now time.Time, free int64) error {
	if fit := c.fitKept.Load(); fit != nil {
		(*fit)(free)
	}
	c.mu.Lock()
	largest := c.largestIfCrowded(free)
	due := slices.DeleteFunc(slices.Collect(maps.Values(c.tenants)), func(t *tenant) bool {
		return !t.schedule.due(now, free, t.limit) && (t != largest || now.Before(t.schedule.next))
	})
	c.mu.Unlock()
	var err error
	for _, t := range due {
		err = errors.Join(err, c.maintain(t, now, free))
	}

	c.mu.Lock()
	unused := c.unused
	c.unused = nil
	c.mu.Unlock()
	for _, path := range unused {
		err = errors.Join(err, Remove(path))
	}
	return err
}

// idleBytes is what the shared folders that no program uses had when they were last measured, but for one tenant's.
// The caller holds the lock.
func (c *Caches) idleBytes(but *tenant) (bytes int64, largest *tenant) {
	for _, t := range c.tenants {
		if t == but || t.shared == nil || len(t.shared.users) > 0 {
			continue
		}
		if bytes += t.sharedBytes; largest == nil || t.sharedBytes > largest.sharedBytes {
			largest = t
		}
	}
	return bytes, largest
}

// largestIfCrowded returns the tenant with the largest such folder, if together they take too much of the disk.
func (c *Caches) largestIfCrowded(free int64) *tenant {
	if bytes, largest := c.idleBytes(nil); bytes > mostHeld(free) {
		return largest
	}
	return nil
}

func (c *Caches) maintain(t *tenant, now time.Time, free int64) (err error) {
	const pausePerWork = 200
	start := time.Now()
	c.mu.Lock()
	shared, limit, detached := t.shared, t.limit, slices.Collect(maps.Keys(t.detached))
	t.schedule.used = len(detached) > 0 || shared != nil && len(shared.users) > 0
	most := limit
	if shared != nil && len(shared.users) == 0 { // or a trim would free nothing
		if others, next := c.idleBytes(t); next == nil || t.sharedBytes >= next.sharedBytes {
			most = min(limit, max(mostHeld(free)-others, smallBytes))
		} else {
			most = min(limit, mostHeld(free))
		}
	}
	c.mu.Unlock()
	var bytes int64
	if shared != nil {
		bytes = measureFolder(shared.path, limit).bytes
	}
	if bytes > most {
		var trimmed string
		trimmed, err = c.trim(shared.path, min(limit, bytes, free/2), now) // the copy must not fill the disk
		err = errors.Join(err, c.replaceShared(t, shared, trimmed))
	}
	c.boundDetached(detached, limit, free)

	c.mu.Lock()
	defer c.mu.Unlock()
	t.schedule.highestFree, t.sharedBytes = free, bytes
	t.schedule.next = now.Add(min(max(pausePerWork*time.Since(start), time.Second), time.Minute))
	return err
}

// boundDetached stops the users of the largest of a tenant's detached folders, if they endanger the disk.
func (c *Caches) boundDetached(detached []*folder, limit, free int64) {
	most := overdraft * max(limit, limits.DefaultCacheBytes)
	var largest *folder
	var total, largestBytes int64
	for _, f := range detached {
		bytes := measureFolder(f.path, most).bytes
		if total += bytes; bytes > largestBytes {
			largest, largestBytes = f, bytes
		}
	}
	why := ErrFull
	if largestBytes <= most {
		if total <= limit || free >= lowDiskBytes {
			return
		}
		why = fmt.Errorf("%w, on a disk that is nearly full", ErrFull)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for user := range largest.users {
		user.Stop(why)
	}
}
