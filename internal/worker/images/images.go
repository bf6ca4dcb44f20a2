// Package images keeps the images that a worker has unpacked. It unpacks each once, and deletes it when it goes unused.
package images

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/sandbox/vouch"
)

// idleLimit is how long an image is kept after its last use, on a disk that has room.
const idleLimit = 24 * time.Hour

// An Unpacked is an image that is ready for sandboxes.
type Unpacked struct {
	// Root is a path that no other unpacking ever has.
	Root string
	// Env holds NAME=VALUE pairs.
	Env []string

	scanned   sync.Once
	usesCache bool
}

// Cache holds the images of one worker. It is safe for concurrent use.
//
// Each has a folder DIGEST.RANDOM, which holds its root. The file envName is added once that is whole.
type Cache struct {
	dir string
	// hasRoom reports whether the disk can spare so many bytes.
	hasRoom func(bytes int64) bool
	ctx     context.Context
	cancel  context.CancelFunc
	working sync.WaitGroup

	mu      sync.Mutex
	entries map[string]*entry // by digest
}

const rootName = "root"

// envName numbers the rules of unpacking, so that what other rules made is unpacked again.
const envName = "env3"

// note is what vouches for the images, since unpacking syncs nothing.
func (c *Cache) note() string { return c.dir + ".whole-for" }

type entry struct {
	// ready is closed once image and err are set.
	ready chan struct{}
	image Unpacked
	err   error

	users    int
	lastUsed time.Time
}

// Open takes over a folder, and keeps the images that an earlier worker left whole there.
func Open(dir string, hasRoom func(bytes int64) bool) (*Cache, error) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return nil, err
	}
	c := &Cache{dir: dir, hasRoom: hasRoom, entries: map[string]*entry{}}
	if err := vouch.TakeOver(c.note(), func() error { return buildcache.Empty(dir) }); err != nil {
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	left, err := os.ReadDir(dir)
	for _, folder := range left {
		err = errors.Join(err, c.adopt(folder.Name()))
	}
	return c, err
}

func (c *Cache) adopt(name string) error {
	folder := filepath.Join(c.dir, name)
	digest, _, _ := strings.Cut(name, ".")
	e := &entry{ready: make(chan struct{}), image: Unpacked{Root: filepath.Join(folder, rootName)}, lastUsed: time.Now()}
	text, _ := os.ReadFile(filepath.Join(folder, envName)) // if it is missing, it is not valid
	if json.Unmarshal(text, &e.image.Env) != nil || c.entries[digest] != nil {
		return buildcache.Remove(folder)
	}
	close(e.ready)
	c.entries[digest] = e
	return nil
}

// Close stops unpacking, and lets the images outlast the mount of their disk. No other call may be under way.
func (c *Cache) Close() {
	c.cancel()
	c.working.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.entries) > 0 {
		_ = vouch.Seal(c.note()) // without it, the next worker may unpack them again
	}
}

// Use returns an image, which stays until release is called. Unpacking goes on for others if ctx ends.
func (c *Cache) Use(ctx context.Context, digest string, source Source) (_ *Unpacked, release func(), err error) {
	c.mu.Lock()
	e := c.entries[digest]
	if e == nil {
		e = &entry{ready: make(chan struct{}), users: 1}
		c.entries[digest] = e
		c.working.Go(func() { c.fill(e, digest, source) })
	}
	e.users++
	c.mu.Unlock()
	select {
	case <-e.ready:
		err = e.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		c.release(e)
		return nil, nil, err
	}
	return &e.image, func() { c.release(e) }, nil
}

func (c *Cache) release(e *entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e.users, e.lastUsed = e.users-1, time.Now()
}

// fill unpacks an image, as one of its users. After a failure the next use tries again.
func (c *Cache) fill(e *entry, digest string, source Source) {
	defer c.release(e)
	folder := filepath.Join(c.dir, digest+"."+rand.Text())
	e.image.Root = filepath.Join(folder, rootName)
	if e.err = os.MkdirAll(e.image.Root, 0o755); e.err == nil {
		e.image.Env, e.err = unpack(c.ctx, source, digest, e.image.Root, c.newReservation())
	}
	// What the next start finds with no envName, it deletes.
	if e.err != nil {
		_ = buildcache.Remove(folder)
		c.mu.Lock()
		delete(c.entries, digest)
		c.mu.Unlock()
	}
	close(e.ready)
	if e.err == nil {
		_ = c.markWhole(folder, e.image.Env)
	}
}

// newReservation returns a function that looks at the disk for every 16 MiB that it is told of.
func (c *Cache) newReservation() func(bytes int64) error {
	const step, entryBytes = 16 << 20, 4096
	var left int64
	return func(bytes int64) error {
		if left -= max(bytes, entryBytes); left >= 0 {
			return nil
		}
		if left = step; !c.hasRoom(bytes + step) {
			return fmt.Errorf("the worker's disk is nearly full: %w", syscall.ENOSPC)
		}
		return nil
	}
}

func (c *Cache) markWhole(folder string, env []string) error {
	text, _ := json.Marshal(env) // it has only strings
	return os.WriteFile(filepath.Join(folder, envName), text, 0o600)
}

// Evict deletes the images that no command uses, if they have no name, have long been idle, or the disk needs their room.
func (c *Cache) Evict(now time.Time, named func(digest string) bool) (err error) {
	for {
		root := c.takeUnwanted(now, named, !c.hasRoom(0))
		if root == "" {
			return err
		}
		err = errors.Join(err, c.remove(filepath.Dir(root)))
	}
}

// takeUnwanted forgets the image to evict that was used longest ago, and returns its root or nothing.
func (c *Cache) takeUnwanted(now time.Time, named func(digest string) bool, full bool) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	var chosen string
	oldest := &entry{}
	for digest, e := range c.entries {
		unwanted := e.users == 0 && (full || now.Sub(e.lastUsed) > idleLimit || !named(digest))
		if unwanted && (chosen == "" || e.lastUsed.Before(oldest.lastUsed)) {
			chosen, oldest = digest, e
		}
	}
	delete(c.entries, chosen)
	return oldest.image.Root
}

// remove first sees to it that no crash leaves half of an image that looks whole.
func (c *Cache) remove(folder string) error {
	if err := os.RemoveAll(filepath.Join(folder, envName)); err != nil {
		return err
	}
	return buildcache.Remove(folder)
}
