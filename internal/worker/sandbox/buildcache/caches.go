// Package buildcache keeps the folders that sandboxes have at /cache.
//
// A tenant's agents share one folder. A check gets an empty one, which is deleted after it: it runs the workspace's code,
// so nothing that it leaves is known to be true. Package checksetup keeps what may lie under that.
//
// Nothing is ever removed from a folder that a program uses. To trim a cache, the files that stay are copied into a
// new folder, which later programs get. The old one is deleted when its last user has ended.
package buildcache

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/worker/sandbox/vouch"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// The names of Go's build cache, of ccache's and of pip's downloads in a folder.
const (
	GoBuild  = "go-build"
	Ccache   = "ccache"
	PipFiles = "pip-files"
)

// temporary holds the agents' former folders, and those that are being made. None of them outlives the worker's process.
const temporary = "tmp"

// Caches holds the build caches of one worker. It is safe for concurrent use.
type Caches struct {
	// Dir is absolute, and has no symbolic links.
	Dir string
	// Checks is beside that, and has the folders of checks. An operator may empty Dir at any time, and no verdict may depend on that.
	Checks string
	// fitKept is what KeepWith was given.
	fitKept atomic.Pointer[func(free int64)]

	mu      sync.Mutex
	tenants map[string]*tenant // by the paths of their shared folders
	unused  []string           // folders to delete
}

// tenant holds one tenant's folders.
type tenant struct {
	limit  int64
	shared *folder
	// sharedBytes is that folder's size when it was last measured.
	sharedBytes int64
	// detached has the folders that only live programs write to: former shared ones, and private ones.
	detached map[*folder]bool
	schedule schedule
}

// A folder is a tree of files, with the programs that write to it.
type folder struct {
	path string
	// info tells it from another that has taken its place.
	info  fs.FileInfo
	users map[*User]bool
}

// A User is one running program.
type User struct {
	// Stop ends it, because its folder has to go.
	Stop func(why error)
}

// Open returns the caches in a folder of the worker's own.
func Open(dir string) (*Caches, error) {
	if err := os.MkdirAll(filepath.Join(dir, temporary), 0o700); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return nil, err
	}
	c := &Caches{Dir: dir, Checks: filepath.Join(filepath.Dir(dir), "checks"), tenants: map[string]*tenant{}}
	if err := cmp.Or(os.MkdirAll(c.Checks, 0o700), vouch.TakeOver(c.note(), c.setAsideAll)); err != nil {
		return nil, err
	}
	for _, folder := range []string{filepath.Join(dir, temporary), c.Checks} {
		left, err := os.ReadDir(folder)
		if err != nil {
			return nil, err
		}
		for _, entry := range left {
			c.unused = append(c.unused, filepath.Join(folder, entry.Name()))
		}
	}
	paths, err := c.sharedPaths()
	for _, path := range paths { // each is measured only if the disk is short of room
		if info, err := os.Stat(path); err == nil {
			t := c.tenantAt(path)
			t.shared, t.limit, t.sharedBytes = &folder{path, info, map[*User]bool{}}, boundOf(math.MaxUint64), limits.DefaultCacheBytes
		}
	}
	return c, err
}

func (c *Caches) tenantAt(path string) *tenant {
	if c.tenants[path] == nil {
		c.tenants[path] = &tenant{detached: map[*folder]bool{}}
	}
	return c.tenants[path]
}

// tenant returns a tenant's state, with its limit brought up to date. The caller holds the lock.
func (c *Caches) tenant(name string, limit uint64) *tenant {
	t := c.tenantAt(c.sharedPath(name))
	t.limit = boundOf(limit)
	t.schedule.used = true
	return t
}

func boundOf(limit uint64) int64 { return int64(min(cmp.Or(limit, limits.DefaultCacheBytes), 1<<56)) }

func (c *Caches) sharedPath(tenant string) string {
	return filepath.Join(c.Dir, cgroup.FolderName(tenant))
}

func (c *Caches) temporaryPath() string { return filepath.Join(c.Dir, temporary, rand.Text()) }

// Shared returns the path of the folder that a tenant's agents share, which it makes if need be.
func (c *Caches) Shared(tenant string) (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	path := c.sharedPath(tenant)
	resetAccess(path)
	return path, MakeForAgents(path)
}

// resetAccess takes back what agents, which own a shared folder, did to its mode and to the modes that new files get in it.
// It may fail, as on a read-only disk, where a run can still do without its cache.
func resetAccess(path string) {
	const defaultList = "system.posix_acl_default"
	if info, err := os.Stat(path); err == nil && info.Mode() != fs.ModeDir|0o700 {
		_ = os.Chmod(path, 0o700)
	}
	if _, err := unix.Getxattr(path, defaultList, nil); err == nil {
		_ = unix.Removexattr(path, defaultList)
	}
}

// Private returns an empty folder for one program. It is deleted once discard has been called.
func (c *Caches) Private(tenant string, limit uint64, user *User) (path string, discard func(), err error) {
	if path, err = c.NewFolder(); err != nil {
		return "", nil, err
	}
	done := c.Watch(path, tenant, limit, user)
	return path, func() {
		done()
		c.Discard(path)
	}, nil
}

// Watch bounds a folder that one program writes to, until done is called.
func (c *Caches) Watch(path, tenant string, limit uint64, user *User) (done func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, f := c.tenant(tenant, limit), &folder{path: path, users: map[*User]bool{user: true}}
	t.detached[f] = true
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(t.detached, f)
	}
}

// MakeForAgents makes a folder that sandboxes' programs own.
func MakeForAgents(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil || os.Geteuid() != 0 {
		return err
	}
	return os.Chown(path, confine.NobodyID, confine.NobodyID)
}

// Use keeps a tenant's shared folder whole until done is called. mounted describes what was at its path before the
// user's sandbox was made. The result is nil if a trim or an operator has replaced that since. A limit of 0 means
// the default.
func (c *Caches) Use(tenant string, limit uint64, mounted fs.FileInfo, user *User) (done func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	path := c.sharedPath(tenant)
	if info, err := os.Stat(path); err != nil || !os.SameFile(info, mounted) {
		return nil
	}
	resetAccess(path)
	t := c.tenant(tenant, limit)
	if t.shared == nil || !os.SameFile(t.shared.info, mounted) {
		t.shared = &folder{path: path, info: mounted, users: map[*User]bool{}}
	}
	f := t.shared
	f.users[user] = true
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(f.users, user)
		t.schedule.used = true
		if len(f.users) == 0 && t.detached[f] {
			delete(t.detached, f)
			c.unused = append(c.unused, f.path)
		}
	}
}

// replaceShared puts a trimmed folder in the place of a tenant's shared one, whose users keep it. If there is no
// trimmed one, as on a disk with no room for it, the cache starts empty.
func (c *Caches) replaceShared(t *tenant, old *folder, trimmed string) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	aside := cmp.Or(trimmed, c.temporaryPath())
	switch {
	case t.shared != old:
		err = errors.New("the cache was removed meanwhile")
	case trimmed == "":
		err = os.Rename(old.path, aside)
	default: // in one step, since a sandbox may be about to mount it
		err = unix.Renameat2(unix.AT_FDCWD, trimmed, unix.AT_FDCWD, old.path, unix.RENAME_EXCHANGE)
	}
	if err == nil {
		t.shared, old.path = nil, aside
	}
	if err == nil && len(old.users) > 0 {
		t.detached[old] = true
	} else {
		c.unused = append(c.unused, aside)
	}
	return err
}
