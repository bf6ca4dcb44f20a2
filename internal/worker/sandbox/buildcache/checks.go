package buildcache

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// maxLineages is how many of a tenant's check commands have a cache.
const maxLineages = 64

// A lineage is the cache of one check command.
type lineage struct {
	current *generation // nil until a check has landed
	usedAt  time.Time
	// No layer is added while one is being, nor before next, so that adding takes a small part of a core.
	adding bool
	next   time.Time
}

// A generation is exactly what one landed check left in /cache. It never changes.
type generation struct {
	path    string
	bytes   int64
	written time.Time
	// holders counts its lineage and its layers.
	holders int
}

// A Layer is the private /cache of one check.
type Layer struct {
	// Upper takes the check's writes. If Lower is not empty, the two are to be mounted as an overlay, with Work.
	Upper, Lower, Work string

	caches  *Caches
	tenant  *tenant
	lineage *lineage
	base    *generation
	folder  *folder
	// reusable is the start of the second after the times that the check's files have. Tools that compare whole seconds,
	// such as Python, would take a changed file for the old one if a later check had the layer before then.
	reusable time.Time
}

// NewLayer returns a cache for a check. Checks with the same key build on each other's. The caller must Close it.
func (c *Caches) NewLayer(tenant string, limit uint64, key string) (*Layer, error) {
	path := c.temporaryPath()
	l := &Layer{Upper: filepath.Join(path, "upper"), Work: filepath.Join(path, "work"), caches: c}
	if err := cmp.Or(MakeForAgents(l.Upper), os.Mkdir(l.Work, 0o700)); err != nil {
		return nil, errors.Join(err, Remove(path))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	l.tenant, l.folder = c.tenant(tenant, limit), &folder{path: l.Upper, users: map[*User]bool{}}
	l.tenant.detached[l.folder] = true
	if l.tenant.checks[key] == nil {
		l.tenant.checks[key] = &lineage{}
	}
	l.lineage = l.tenant.checks[key]
	l.lineage.usedAt = time.Now()
	if base := l.lineage.current; base != nil {
		if _, err := os.Stat(base.path); err == nil { // an operator may have removed it
			l.base, l.Lower = base, base.path
			base.holders++
		}
	}
	c.boundLineages(l.tenant)
	return l, nil
}

// WrittenNs is no earlier than the time of any file that the layer starts with.
func (l *Layer) WrittenNs() int64 {
	if l.base == nil {
		return 0
	}
	return l.base.written.UnixNano()
}

// Use names the program that writes to the layer.
func (l *Layer) Use(user *User) {
	l.caches.mu.Lock()
	defer l.caches.mu.Unlock()
	l.folder.users[user] = true
	const checkoutLead = 10 * time.Millisecond // more than a checkout's times can be ahead of the clock
	l.reusable = time.Now().Add(checkoutLead).Truncate(time.Second).Add(time.Second)
}

// Close ends the use of a layer. Later checks may get what it holds only if the check's run has landed.
func (l *Layer) Close(landed bool) {
	c := l.caches
	c.mu.Lock()
	delete(l.tenant.detached, l.folder)
	add := landed && c.layered && !l.lineage.adding && !time.Now().Before(l.lineage.next)
	if add {
		l.lineage.adding = true
	} else {
		l.discard()
	}
	wait := min(time.Until(l.reusable), 2*time.Second) // the clock may have been set back
	c.mu.Unlock()
	if add && l.base == nil && wait <= 0 {
		l.add() // the next check would otherwise repeat a slow build
	} else if add {
		c.publishing.Go(func() {
			time.Sleep(wait)
			l.add()
		})
	}
}

// discard needs the lock.
func (l *Layer) discard() {
	l.caches.unused = append(l.caches.unused, filepath.Dir(l.Upper))
	l.caches.release(l.base)
}

// release needs the lock.
func (c *Caches) release(g *generation) {
	if g == nil {
		return
	}
	if g.holders--; g.holders == 0 {
		c.unused = append(c.unused, g.path)
	}
}

// add makes the layer, with what lies under it, its lineage's current generation.
func (l *Layer) add() {
	const pausePerWork = 10
	c, start := l.caches, time.Now()
	c.mu.Lock()
	limit := l.tenant.limit
	c.mu.Unlock()
	g, err := l.flatten(limit, start)

	c.mu.Lock()
	defer c.mu.Unlock()
	l.lineage.adding = false
	if l.base != nil {
		l.lineage.next = time.Now().Add(pausePerWork * time.Since(start))
	}
	defer l.discard()
	if err != nil {
		c.log.Warn("a check's build cache was not kept", "error", err)
		return
	}
	if !slices.Contains(slices.Collect(maps.Values(l.tenant.checks)), l.lineage) {
		c.release(g)
		return
	}
	c.release(l.lineage.current)
	l.lineage.current = g
	c.boundLineages(l.tenant)
}

// flatten returns a generation with the files that the check left, as far as the limit allows.
func (l *Layer) flatten(limit int64, now time.Time) (*generation, error) {
	upper, err := openTop(l.Upper)
	if err != nil {
		return nil, err
	}
	defer upper.Close()
	from := source{upper: upper, latest: now, omits: mayHideIncludes}
	if l.base != nil {
		if from.lower, err = os.OpenRoot(l.Lower); err != nil {
			return nil, err
		}
		defer from.lower.Close()
	}
	path, err := l.caches.link(from)
	if err != nil {
		return nil, err
	}
	bytes := measureFolder(path, limit).bytes
	if whole := path; bytes > limit {
		path, err = l.caches.trim(whole, limit, now)
		bytes, err = measureFolder(path, limit).bytes, errors.Join(err, Remove(whole))
	}
	if err = cmp.Or(err, expireGoTests(path, now)); err != nil {
		return nil, errors.Join(err, Remove(path))
	}
	return &generation{path: path, bytes: bytes, written: now, holders: 1}, nil
}

// expireGoTests does what `go clean -testcache` does. Go would otherwise repeat a test's verdict although a file has
// changed that is outside the test's module, or that only a child process read.
func expireGoTests(path string, now time.Time) error {
	top, err := os.OpenRoot(path)
	if err != nil {
		return err
	}
	defer top.Close()
	name := filepath.Join(GoBuild, "testexpire.txt")
	_ = top.Remove(name) // it is shared with the generation before
	if err = top.WriteFile(name, fmt.Appendln(nil, now.UnixNano()), 0o666); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, top.Chmod(name, 0o666))
}

// boundLineages forgets the least recently used of a tenant's check commands, until the rest are within its limit.
// It needs the lock.
func (c *Caches) boundLineages(t *tenant) {
	keys := slices.SortedFunc(maps.Keys(t.checks), func(a, b string) int {
		return t.checks[b].usedAt.Compare(t.checks[a].usedAt)
	})
	var total int64
	for i, key := range keys {
		g := t.checks[key].current
		if g != nil {
			total += g.bytes
		}
		if g != nil && total > t.limit || i >= maxLineages {
			c.release(g)
			delete(t.checks, key)
		}
	}
}
