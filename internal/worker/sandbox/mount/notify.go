package mount

import (
	"cmp"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// dropEntry makes the kernel forget a name. That fails only if it has, or the sandbox is gone.
func (c *connection) dropEntry(dir *node, name string) { _ = c.tryDropEntry(dir, name) }

func (c *connection) tryDropEntry(dir *node, name string) error {
	return c.notify(fuse.NOTIFY_INVAL_ENTRY, fuse.NotifyInvalEntryOut{Parent: dir.kernelID(), NameLen: uint32(len(name))}, []byte(name+"\x00"))
}

// deleteEntry is dropEntry, and leaves the name's inode with no links.
func (c *connection) deleteEntry(dir *node, name string, n *node) {
	deleted := fuse.NotifyInvalDeleteOut{Parent: dir.kernelID(), Child: n.kernelID(), NameLen: uint32(len(name))}
	_ = c.notify(fuse.NOTIFY_DELETE, deleted, []byte(name+"\x00"))
}

// dropContent does the same for a node's attributes and pages.
func (c *connection) dropContent(n *node) { _ = c.tryDropContent(n) }

func (c *connection) tryDropContent(n *node) error {
	return c.notify(fuse.NOTIFY_INVAL_INODE, fuse.NotifyInvalInodeOut{Ino: n.kernelID()})
}

// dropAttributes leaves the pages. It waits for no request, so it may be sent while one is being answered.
func (c *connection) dropAttributes(n *node) { _ = c.tryDropAttributes(n) }

func (c *connection) tryDropAttributes(n *node) error {
	return c.notify(fuse.NOTIFY_INVAL_INODE, fuse.NotifyInvalInodeOut{Ino: n.kernelID(), Off: -1})
}

// encodePush returns a notification that fills the kernel's cache of a file, and raises its size to cover that.
// No process may have the file open when it is sent, so that it cannot block.
func encodePush(n *node, content, padding []byte) parts {
	size := len(content) + len(padding)
	body := fuse.NotifyStoreOut{Nodeid: n.kernelID(), Size: uint32(size)}
	return parts{encodeMessage(fuse.NOTIFY_STORE_CACHE, body, size), content, padding}
}

// notify sends a message that has no reply.
func (c *connection) notify(code int32, body any, payload ...[]byte) (err error) {
	size := 0
	for _, part := range payload {
		size += len(part)
	}
	parts := append([][]byte{encodeMessage(code, body, size)}, payload...)
	closed := c.device.use(func(device int) { _, err = unix.Writev(device, parts) })
	return cmp.Or(closed, err)
}
