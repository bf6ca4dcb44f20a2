package mount

import (
	"slices"
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/agent"
)

// A Mount inherits inodes from its device's inodeCache, and hands its own over when it is closed.

// minHandoverBytes is the least content that is worth the calls that hold its inodes.
const minHandoverBytes = 1 << 20

// holderName is the name that holds an inode in the top folder.
func holderName(id uint64) string { return strconv.FormatUint(id, 16) }

func contentOf(digest string, info agent.Info) committedContent {
	if digest == "" || info.Size == 0 {
		return committedContent{}
	}
	return committedContent{digest, info.Size}
}

// Forget hears that the kernel has dropped a node.
func (d *Device) Forget(id, references uint64) {
	d.cache.forget(id, references)
	d.serving.nodes.forget(id, references)
}

// expectContent comes before each reply to a file's lookup. It gives the file a cached inode, if one has that content.
func (m *Mount) expectContent(dir *node, name, path string, content committedContent) {
	m.nodes.mu.Lock()
	defer m.nodes.mu.Unlock()
	n := m.nodes.child(dir, name, agent.ModeFile)
	if n.content == content {
		return
	}
	if n.seen {
		m.noteChange(n)
		return
	}
	if stale := n.inherited.Swap(0); stale != 0 { // it was taken for a forecast that no longer holds
		n.references = 0
		delete(m.nodes.byID, stale)
		m.handover.release = append(m.handover.release, stale)
	}
	n.content = content
	if n.placeholder {
		return
	}
	if cached := m.device.cache.take(path, content); cached != nil {
		n.inherited.Store(cached.id)
		n.references = cached.references
		m.nodes.byID[cached.id] = n
	}
}

// notePages follows each read for a file's pages, so that none of other content is cached under its first hash.
func (m *Mount) notePages(r request) {
	r.node.hasPages = true
	if first := r.node.content.digest; first != "" && m.fs.CommittedDigest(r.path) != first {
		m.noteChange(r.node)
	}
}

// noteChange keeps a file out of the cache, and lets the kernel forget it once it is removed. It does not wait.
func (m *Mount) noteChange(n *node) {
	if !n.changed.Swap(true) && n.inherited.Load() != 0 {
		go m.kernel.dropHolder(n)
	}
}

// dropHolder drops the name that holds an inherited inode.
func (c *connection) dropHolder(n *node) {
	if id := n.inherited.Load(); id != 0 {
		c.dropEntry(top, holderName(id))
	}
}

// handover is what a closed Mount leaves for Sweep to tell the kernel.
type handover struct {
	hold    []alias
	release []uint64
}

// handOver moves the committed files that were read, and not changed, to the cache. It needs the connection's lock.
func (m *Mount) handOver() {
	cache, h := &m.device.cache, &m.handover
	m.nodes.mu.Lock()
	defer m.nodes.mu.Unlock()
	var held, fresh []*cachedInode
	var freshBytes int64
	for id, n := range m.nodes.byID {
		inherited := n.inherited.Load() != 0
		if !inherited && (!n.hasPages || n.content.digest == "") {
			continue
		}
		path, removed := m.nodes.locate(n)
		usable := !removed && !n.changed.Load()
		switch {
		case usable && inherited:
			held = append(held, &cachedInode{path, n.content, id, n.references})
		case inherited:
			h.release = append(h.release, id)
		case usable: // its holder will be one more reference
			fresh = append(fresh, &cachedInode{path, n.content, id, n.references + 1})
			freshBytes += n.content.size
		}
	}
	if freshBytes < minHandoverBytes {
		fresh = nil
	}
	if len(held)+len(fresh) == 0 {
		return
	}
	for _, i := range slices.Concat(held, fresh) {
		cache.add(i)
	}
	h.release = append(h.release, cache.trim()...)
	for _, i := range fresh {
		if cache.byID[i.id] != nil {
			attributes := fuse.Attr{Ino: i.id, Mode: agent.ModeFile, Nlink: 1, Size: uint64(i.content.size)}
			h.hold = append(h.hold, alias{holderName(i.id), fuse.EntryOut{NodeId: i.id, Attr: attributes}})
		}
	}
}

// holdCached carries out a handover.
func (d *Device) holdCached(h handover) error {
	for _, id := range h.release {
		d.kernel.dropEntry(top, holderName(id))
	}
	return d.listInTop(h.hold)
}
