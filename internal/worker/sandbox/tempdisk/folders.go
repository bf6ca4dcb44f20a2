// Package tempdisk keeps sandboxes' temporary folders on the worker's disk, and bounds them.
//
// Small files never leave the kernel's cache, and large ones take no memory that it cannot have back.
package tempdisk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

const maxSpare = 4096

// Disk holds the temporary folders of one worker. It is safe for concurrent use.
type Disk struct {
	dir  string
	made atomic.Uint64
	// fresh is what a new folder has.
	fresh      attributes
	freeBytes  func() (int64, error)
	freeInodes func() uint64
	measuring  sync.WaitGroup
	// spare has folders to use again instead of making and removing them.
	spare chan *Folders

	mu      sync.Mutex
	tenants map[string]*tenant
	// lastFree is the room that the disk had at the last look.
	lastFree int64
}

// Open takes over a folder, whose path must be absolute, and deletes what an earlier worker left there.
func Open(dir string) (*Disk, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := buildcache.Empty(dir); err != nil {
		return nil, err
	}
	free, err := freeBytesAt(dir)
	if err != nil {
		return nil, err
	}
	fresh, err := attributesOf(dir)
	return &Disk{
		dir: dir, fresh: fresh, freeBytes: func() (int64, error) { return freeBytesAt(dir) },
		freeInodes: func() uint64 { return freeInodesAt(dir) },
		spare:      make(chan *Folders, maxSpare), tenants: map[string]*tenant{}, lastFree: free,
	}, err
}

// Close waits for the work that Enforce has started.
func (d *Disk) Close() { d.measuring.Wait() }

// Folders are one sandbox's.
type Folders struct {
	// Paths are in the order of confine.TemporaryFolders.
	Paths []string
	disk  *Disk
}

// NoFolders is for watching a command whose temporary folders are in memory. It can still write to its cache.
func (d *Disk) NoFolders() *Folders { return &Folders{disk: d} }

// NewFolders returns empty folders that belong to agents.
func (d *Disk) NewFolders() (*Folders, error) {
	select {
	case f := <-d.spare:
		return f, nil
	default:
	}
	f := &Folders{disk: d}
	for range confine.TemporaryFolders {
		path := filepath.Join(d.dir, fmt.Sprint(d.made.Add(1)))
		f.Paths = append(f.Paths, path)
		if err := buildcache.MakeForAgents(path); err != nil {
			return nil, errors.Join(err, f.Remove())
		}
	}
	return f, nil
}

// Reset makes folders that no program uses like new ones. It fails if that is not possible, or would take long.
func (f *Folders) Reset() error {
	const quickBytes = 16 << 20
	if held := f.measure(quickBytes); held.bytes > quickBytes || held.hidden {
		return errors.New("the temporary folders hold much")
	}
	for _, path := range f.Paths {
		if err := buildcache.Empty(path); err != nil {
			return err
		}
		if now, err := attributesOf(path); err != nil || now != f.disk.fresh {
			return errors.Join(err, errors.New("a temporary folder's attributes were changed"))
		}
		now := time.Now()
		if err := os.Chtimes(path, now, now); err != nil {
			return err
		}
	}
	return nil
}

// Recycle is Remove for folders of which no program can have a descriptor. Another sandbox may get them, emptied.
func (f *Folders) Recycle(untouched bool) error {
	if untouched || f.Reset() == nil {
		select {
		case f.disk.spare <- f:
			return nil
		default:
		}
	}
	return f.Remove()
}

// Remove deletes folders that no program uses.
func (f *Folders) Remove() (err error) {
	for _, path := range f.Paths {
		if unix.Rmdir(path) != nil {
			err = errors.Join(err, buildcache.Remove(path))
		}
	}
	return err
}

// attributes are what a folder's owner can set on it, apart from its mode and times.
type attributes struct {
	flags        uint32
	extendedSize int
}

func attributesOf(folder string) (attributes, error) {
	const indexedFlag = 0x1000 // ext4 sets FS_INDEX_FL on a folder that has grown
	fd, err := unix.Open(folder, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return attributes{}, &os.PathError{Op: "open", Path: folder, Err: err}
	}
	defer unix.Close(fd)
	// A file system that lacks either fails in the same way each time.
	flags, _ := unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS)
	size, _ := unix.Flistxattr(fd, nil)
	return attributes{flags &^ indexedFlag, size}, nil
}
