package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// dropEntry makes the kernel forget a name.
func (c *connection) dropEntry(dir *node, name string) {
	c.notify(fuse.NOTIFY_INVAL_ENTRY, fuse.NotifyInvalEntryOut{Parent: dir.kernelID(), NameLen: uint32(len(name))}, []byte(name+"\x00"))
}

// dropContent makes the kernel forget a node's attributes and pages.
func (c *connection) dropContent(n *node) {
	c.notify(fuse.NOTIFY_INVAL_INODE, fuse.NotifyInvalInodeOut{Ino: n.kernelID()})
}

// storeContent fills the kernel's cache of a file from an offset, and raises its size to cover that.
func (c *connection) storeContent(n *node, offset int64, content, padding []byte) {
	size := len(content) + len(padding)
	c.notify(fuse.NOTIFY_STORE_CACHE, fuse.NotifyStoreOut{Nodeid: n.kernelID(), Offset: uint64(offset), Size: uint32(size)}, content, padding)
}

// notify sends a message that has no reply. It fails only if the kernel no longer knows the subject.
func (c *connection) notify(code int32, body any, payload ...[]byte) {
	size := 0
	for _, part := range payload {
		size += len(part)
	}
	parts := append([][]byte{encodeMessage(code, body, size)}, payload...)
	_ = c.raw.Control(func(device uintptr) { _, _ = unix.Writev(int(device), parts) })
}
