package sandbox

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// DefaultCacheBytes is how large a tenant's build cache may grow on one worker.
const DefaultCacheBytes = 4 << 30

const (
	// entryBytes is the least that an entry counts for, which bounds their number too.
	entryBytes = 4096
	// measureInterval is the longest that the caches go unmeasured.
	measureInterval = time.Minute
	// maxDepth bounds the worker's effort on a cache. A deeper one counts as too large.
	maxDepth = 64
)

// caches holds a folder on disk for each tenant, which its sandboxes share.
//
// No quota that every machine has can bound a folder, so the runner watches the disk's free space, which
// is one cheap call, and measures the folders when it has fallen. One that is too large is emptied whole,
// since a cache with holes in it, such as half a Go module, can be worse than none.
type caches struct {
	dir   string
	limit int64
	paces sync.Map // of *allocationPace, by tenant

	measuredAt time.Time
	// highestFree is the most room that the disk has had since then.
	highestFree int64
}

func openCaches(dir string, limit int64) (*caches, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	return &caches{dir: dir, limit: limit}, err
}

func (c *caches) pace(tenant string) *allocationPace {
	pace, _ := c.paces.LoadOrStore(tenant, new(allocationPace))
	return pace.(*allocationPace)
}

// folder returns a tenant's cache, which it makes if need be.
func (c *caches) folder(tenant string) (string, error) {
	folder := filepath.Join(c.dir, cgroup.FolderName(tenant))
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return "", err
	}
	if os.Geteuid() != 0 {
		return folder, nil
	}
	return folder, os.Chown(folder, confine.NobodyID, confine.NobodyID)
}

// trimIfGrown calls trim if a cache may have grown by an eighth of its limit.
func (c *caches) trimIfGrown(now time.Time) error {
	var disk syscall.Statfs_t
	if err := syscall.Statfs(c.dir, &disk); err != nil {
		return os.NewSyscallError("statfs", err)
	}
	free := int64(disk.Bfree) * disk.Bsize
	c.highestFree = max(c.highestFree, free)
	if c.highestFree-free < c.limit/8 && now.Sub(c.measuredAt) < measureInterval {
		return nil
	}
	c.measuredAt, c.highestFree = now, free
	return c.trim()
}

// trim empties each cache that is over the limit. Agents may be changing it meanwhile, so every step
// goes through an os.Root, which no symbolic link can lead out of.
func (c *caches) trim() error {
	tenants, err := os.ReadDir(c.dir)
	for _, tenant := range tenants {
		folder := filepath.Join(c.dir, tenant.Name())
		err = errors.Join(err, os.Chmod(folder, 0o700)) // it is the agents' own, so they can close it to a worker that is not root
		root, openErr := os.OpenRoot(folder)
		if err = errors.Join(err, openErr); openErr != nil {
			continue
		}
		if c.measure(root, 0) > c.limit {
			err = errors.Join(err, empty(root))
		}
		root.Close()
	}
	return err
}

// measure returns the space that a folder takes. What vanishes meanwhile takes none.
func (c *caches) measure(dir *os.Root, depth int) int64 {
	if depth > maxDepth {
		return c.limit + 1
	}
	var total int64
	for name, err := range namesIn(dir) {
		var info fs.FileInfo
		if err == nil {
			info, err = dir.Lstat(name)
		}
		if err == nil {
			total += max(info.Sys().(*syscall.Stat_t).Blocks*512, entryBytes)
		}
		if err == nil && info.IsDir() {
			var child *os.Root
			if child, err = openFolder(dir, name); err == nil {
				total += c.measure(child, depth+1)
				child.Close()
			}
		}
		if total > c.limit || errors.Is(err, fs.ErrPermission) {
			return c.limit + 1
		}
	}
	return total
}

// empty removes what a cache holds, read-only folders such as Go's modules included.
//
// Each open folder takes a descriptor and a copy of its whole path, so a folder deeper than maxDepth is moved to
// the top, and removed from there.
func empty(top *os.Root) error {
	var hoisted []string
	var remove func(dir *os.Root, within, name string, depth int) error
	removeAll := func(dir *os.Root, within string, depth int) (err error) {
		for name, readErr := range namesIn(dir) {
			if err = cmp.Or(err, readErr); readErr == nil {
				err = cmp.Or(err, remove(dir, within, name, depth))
			}
		}
		return err
	}
	remove = func(dir *os.Root, within, name string, depth int) (err error) {
		if info, statErr := dir.Lstat(name); statErr == nil && info.IsDir() && dir.Chmod(name, 0o700) == nil {
			if depth == maxDepth {
				hoisted = append(hoisted, rand.Text())
				return top.Rename(path.Join(within, name), hoisted[len(hoisted)-1])
			}
			if child, openErr := openFolder(dir, name); openErr == nil {
				err = removeAll(child, path.Join(within, name), depth+1)
				child.Close()
			}
		}
		if removeErr := dir.Remove(name); !errors.Is(removeErr, fs.ErrNotExist) {
			err = cmp.Or(err, removeErr)
		}
		return err
	}
	err := removeAll(top, ".", 0)
	for len(hoisted) > 0 {
		name := hoisted[0]
		hoisted = hoisted[1:]
		err = cmp.Or(err, remove(top, ".", name, 0))
	}
	return err
}

// namesIn reads a folder a little at a time, since it may have millions of names. An error comes last.
func namesIn(dir *os.Root) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		file, err := dir.Open(".")
		if err == nil {
			defer file.Close()
		}
		for err == nil {
			var names []string
			names, err = file.Readdirnames(256)
			for _, name := range names {
				if !yield(name, nil) {
					return
				}
			}
		}
		if !errors.Is(err, io.EOF) {
			yield("", err)
		}
	}
}

// openFolder asks for "name/.", so that it cannot block on a FIFO that an agent has just put there.
func openFolder(dir *os.Root, name string) (*os.Root, error) { return dir.OpenRoot(name + "/.") }
