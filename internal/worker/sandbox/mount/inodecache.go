package mount

import (
	"slices"
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/agent"
)

// These bound what one sandbox keeps. The kernel may also take the pages back whenever it needs the memory.
const (
	minCachedBytes = 1 << 20 // of one file
	maxCachedBytes = 1 << 30
	maxCachedFiles = 64
)

// inodeCache keeps the pages of large files in the kernel from one command of a sandbox to the next. Making the pages
// costs a reader twice as much as copying from them.
//
// An inode is kept only if it held a committed file, and nothing changed it. A name in the top folder holds it, where
// no program can reach it. Its names in the branch are swept like any others, so the next command's first look at the
// path is a lookup, and is recorded. That lookup is answered with the old inode if the content has the same hash.
//
// The connection's lock guards it.
type inodeCache struct {
	inodes []*cachedInode // oldest first
}

type cachedInode struct {
	path, digest string
	id           uint64 // the kernel's
	size         int64
	// references counts the lookups that the kernel has not yet forgotten.
	references uint64
}

// committedContent says what a node's pages hold. It is zero unless they can only be those of one committed file.
type committedContent struct {
	digest string
	size   int64
}

// holderName is the name that holds an inode in the top folder.
func holderName(id uint64) string { return strconv.FormatUint(id, 16) }

// take removes and returns the inode of a path, or nil if there is none with that content.
func (c *inodeCache) take(path, digest string) *cachedInode {
	at := slices.IndexFunc(c.inodes, func(i *cachedInode) bool { return i.path == path && i.digest == digest })
	if at < 0 {
		return nil
	}
	found := c.inodes[at]
	c.inodes = slices.Delete(c.inodes, at, at+1)
	return found
}

// hasName reports whether a file of that name may have an inode here, in which case it must not get a placeholder.
func (c *inodeCache) hasName(name string) bool {
	return slices.ContainsFunc(c.inodes, func(i *cachedInode) bool { return strings.HasSuffix(i.path, name) })
}

// forget drops references to an inode, if it is one of these.
func (c *inodeCache) forget(id, references uint64) {
	c.inodes = slices.DeleteFunc(c.inodes, func(i *cachedInode) bool {
		if i.id == id {
			i.references -= min(references, i.references)
		}
		return i.references == 0
	})
}

// trim removes the oldest inodes that there is no room for, and returns their ids.
func (c *inodeCache) trim() (removed []uint64) {
	var total int64
	for _, i := range c.inodes {
		total += i.size
	}
	for total > maxCachedBytes || len(c.inodes) > maxCachedFiles {
		total -= c.inodes[0].size
		removed = append(removed, c.inodes[0].id)
		c.inodes = slices.Delete(c.inodes, 0, 1)
	}
	return removed
}

// Forget hears that the kernel has dropped a node.
func (d *Device) Forget(id, references uint64) {
	d.cache.forget(id, references)
	d.serving.nodes.forget(id, references)
}

// reference returns the node of a name that the kernel is about to be told of, with a cached inode if one fits.
func (m *Mount) reference(dir *node, name, path string, info agent.Info) *node {
	var content committedContent
	if info.Size >= minCachedBytes && !m.fs.IsServed(path) {
		content = committedContent{m.fs.CommittedDigest(path), info.Size}
	}
	if content.digest != "" {
		m.nodes.inherit(dir, name, func() *cachedInode { return m.device.cache.take(path, content.digest) })
	}
	n := m.nodes.reference(dir, name, info.Mode&agent.ModeType)
	if !n.seen && content.digest != "" {
		n.content = content
		m.large = append(m.large, n)
	} else if content != n.content {
		m.noteChange(n)
	}
	return n
}

// inherit gives a file the inode that take returns, if the kernel has never had one for it.
func (t *tree) inherit(dir *node, name string, take func() *cachedInode) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.child(dir, name, agent.ModeFile)
	if n.seen || n.placeholder {
		return
	}
	if cached := take(); cached != nil {
		n.inherited, n.references = cached.id, cached.references
		t.byID[cached.id] = n
	}
}

// checkUnchanged follows each read, so that no page of other content is ever cached under a file's first hash.
func (m *Mount) checkUnchanged(r request) {
	if first := r.node.content.digest; first != "" && m.fs.CommittedDigest(r.path) != first {
		m.noteChange(r.node)
	}
}

// noteChange keeps a file out of the cache, and lets the kernel forget it once it is removed. It does not wait.
func (m *Mount) noteChange(n *node) {
	if n.content.digest != "" && !n.changed.Swap(true) {
		go m.kernel.dropHolder(n)
	}
}

// dropHolder drops the name that holds an inherited inode.
func (c *connection) dropHolder(n *node) {
	if n.inherited != 0 {
		c.dropEntry(top, holderName(n.inherited))
	}
}

// handover is what a closed Mount leaves for Sweep to tell the kernel.
type handover struct {
	hold    []alias
	release []uint64
}

// handOver moves the large files that were read, and not changed, to the cache. It needs the connection's lock.
func (m *Mount) handOver() {
	cache := &m.device.cache
	m.nodes.mu.Lock()
	defer m.nodes.mu.Unlock()
	for _, n := range m.large {
		path, removed := m.nodes.locate(n)
		hasPages := n.references > 0 && (n.readEnd > 0 || n.inherited != 0)
		if removed || n.changed.Load() || !hasPages {
			if n.inherited != 0 {
				m.handover.release = append(m.handover.release, n.inherited)
			}
			continue
		}
		id := n.kernelID()
		// The holder is one more reference.
		cache.inodes = append(cache.inodes, &cachedInode{path, n.content.digest, id, n.content.size, n.references + 1})
		attributes := fuse.Attr{Ino: n.id, Mode: agent.ModeFile, Nlink: 1, Size: uint64(n.content.size)}
		m.handover.hold = append(m.handover.hold, alias{holderName(id), fuse.EntryOut{NodeId: id, Attr: attributes}})
	}
	m.handover.release = append(m.handover.release, cache.trim()...)
}

// holdCached carries out a handover.
func (d *Device) holdCached(h handover) error {
	if err := d.listInTop(h.hold); err != nil {
		return err
	}
	for _, id := range h.release {
		d.kernel.dropEntry(top, holderName(id))
	}
	return nil
}
