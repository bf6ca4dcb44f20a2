package mount

import (
	"slices"
	"sync"

	"github.com/branchyard/branchyard/internal/base/goruntime"
)

// These bound what one sandbox keeps. The kernel may also take it back whenever it needs the memory.
const (
	maxCachedBytes = 1 << 30
	maxCachedFiles = 1 << 15
	// freeCachedFiles need no place in the worker's budget.
	freeCachedFiles = 64
)

// inodeBudget is how many more inodes the worker's sandboxes may keep. Each takes about 2 KB besides its pages.
var inodeBudget = struct {
	sync.Mutex
	left int
}{left: goruntime.Cores << 14}

// inodeCache keeps files' pages in the kernel from one command of a sandbox to the next. Making the pages costs more
// than reading them.
//
// An inode is kept only if it held a committed file, and nothing changed it. A name in the top folder holds it, where
// no program can reach it. Its names in the branch are swept like any others, so the next command's first look at the
// path is a lookup, and is recorded. That lookup is answered with the old inode if the content has the same hash.
//
// The connection's lock guards it.
type inodeCache struct {
	byPath map[string]*cachedInode
	byID   map[uint64]*cachedInode
	// order has the oldest first, and also those that have gone since the last trim.
	order []*cachedInode
	// borrowed is its part of the inodeBudget.
	borrowed int
}

type cachedInode struct {
	path    string
	content committedContent
	id      uint64 // the kernel's
	// references counts the lookups that the kernel has not yet forgotten.
	references uint64
}

// committedContent identifies the bytes of a committed file. It is zero for anything else.
type committedContent struct {
	digest string
	size   int64
}

func (c *inodeCache) add(i *cachedInode) {
	if c.byID == nil {
		c.byID, c.byPath = map[uint64]*cachedInode{}, map[string]*cachedInode{}
	}
	c.order = append(c.order, i)
	c.byID[i.id], c.byPath[i.path] = i, i
}

func (c *inodeCache) remove(i *cachedInode) {
	delete(c.byID, i.id)
	if c.byPath[i.path] == i {
		delete(c.byPath, i.path)
	}
}

func (c *inodeCache) has(path string) bool { return c.byPath[path] != nil }

// take removes and returns the inode of a path, or nil if there is none with that content.
func (c *inodeCache) take(path string, content committedContent) *cachedInode {
	found := c.byPath[path]
	if found == nil || found.content != content {
		return nil
	}
	c.remove(found)
	return found
}

// forget drops references to an inode, if it is one of these.
func (c *inodeCache) forget(id, references uint64) {
	if i := c.byID[id]; i != nil {
		i.references -= min(references, i.references)
		if i.references == 0 {
			c.remove(i)
		}
	}
}

// trim removes the inodes whose paths have newer ones, and the oldest that there is no room for. It returns their ids.
func (c *inodeCache) trim() (removed []uint64) {
	c.borrow(min(len(c.byPath), maxCachedFiles) - freeCachedFiles)
	files, bytes := freeCachedFiles+c.borrowed, int64(maxCachedBytes)
	for _, i := range slices.Backward(c.order) {
		switch {
		case c.byID[i.id] != i:
		case c.byPath[i.path] == i && files > 0 && i.content.size <= bytes:
			files--
			bytes -= i.content.size
		default:
			c.remove(i)
			removed = append(removed, i.id)
		}
	}
	c.order = slices.DeleteFunc(c.order, func(i *cachedInode) bool { return c.byID[i.id] != i })
	return removed
}

// borrow makes the cache's part of the budget as close to wanted as it can.
func (c *inodeCache) borrow(wanted int) {
	inodeBudget.Lock()
	defer inodeBudget.Unlock()
	available := inodeBudget.left + c.borrowed
	c.borrowed = min(max(wanted, 0), available)
	inodeBudget.left = available - c.borrowed
}
