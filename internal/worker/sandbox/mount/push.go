package mount

import (
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// Two guesses save a program that reads many files a request for each. Neither changes what is recorded.
//
// Pushing content: the kernel follows every READ by distrusting the file's attributes, so a second pass
// over cached files would still cost a request each. While a program is reading what it looks up, a small
// file's lookup therefore leaves its attributes expired. The kernel must ask for them before it opens the
// file, and that request puts the content in its cache, where it takes the READ's place.
//
// Placeholders: content can be pushed only into an inode that exists. So while a program is reading, a
// listing makes inodes for its files, with made-up attributes and entries that have already expired. No path
// leads past such an entry without a lookup, and that one request records the file, pushes it and describes it.

// offerPlaceholder fills in a listed name's entry, if it is a file that the kernel knows nothing of.
//
// Its size is that of the largest push. A push past the end would grow the file, and the kernel would
// then take the lookup's attributes for stale and ask again.
func (m *Mount) offerPlaceholder(r request, entry fuse.DirEntry, out *fuse.EntryOut) {
	if entry.Mode != agent.ModeFile || !m.window.reading() || m.device.cache.has(keys.Child(r.path, entry.Name)) {
		return
	}
	if n := m.nodes.referenceUnseen(r.node, entry); n != nil {
		*out = fuse.EntryOut{NodeId: n.kernelID(), Attr: fuse.Attr{Ino: entry.Ino, Mode: agent.ModeFile, Nlink: 1, Size: transferBytes}}
	}
}

// referenceUnseen counts a reference to a listed name, unless it has gone or the kernel has had its node.
func (t *tree) referenceUnseen(dir *node, entry fuse.DirEntry) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := dir.children[entry.Name]
	if n == nil || n.id != entry.Ino || n.seen || n.references > 0 {
		return nil
	}
	n.references, n.placeholder, t.byID[n.kernelID()] = 1, true, n
	return n
}

// planPush is called for a file that has been looked up. It pushes the content now or plans to, or neither.
func (m *Mount) planPush(r request, info agent.Info) {
	n := r.node
	m.finishPush(n)
	n.pushBytes = 0
	isNew := !n.seen && n.inherited.Load() == 0
	if isNew && pushable(info) && !r.fs.IsServed(r.path) && (m.window.take() || n.preloaded) {
		if n.pushBytes = int(info.Size); n.placeholder {
			m.push(r, padding(n.pushBytes))
		}
	}
	if n.preloaded {
		n.preloaded = false
		m.kernel.dropContent(n)
	}
}

func pushable(info agent.Info) bool {
	return info.Mode&agent.ModeType == agent.ModeFile && info.Size > 0 && info.Size <= transferBytes
}

var zeroPage = make([]byte, os.Getpagesize())

// padding is what a placeholder's content needs. The kernel trusts only whole pages, or a file's last.
// The true size will cut it off.
func padding(size int) []byte { return zeroPage[:-size&(len(zeroPage)-1)] }

// push carries out that plan. No process can have opened the file yet, so none holds a lock on its pages.
func (m *Mount) push(r request, padding []byte) {
	size := r.node.pushBytes
	r.node.pushBytes = 0
	content, committed, err := r.fs.Committed(r.path, 0, size+1)
	if err != nil || !committed || len(content[0]) != size {
		return // the kernel reads the file itself
	}
	m.kernel.reply.push = encodePush(r.node, content[0], padding)
	r.node.preloaded, r.node.pushing = false, true
	m.notePages(r)
}

// finishPush comes before any later request about a node is handled, since its reply may let a program open the file.
func (m *Mount) finishPush(n *node) {
	if n != nil && n.pushing {
		n.pushing = false
		m.kernel.senders.flush()
	}
}
