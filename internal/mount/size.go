package mount

import "os"

// The kernel keeps a size for each file, apart from its attributes and pages, and no invalidation resets it.
// When a typed call changes the size of a file that is open, that matters in two ways:
//
//   - Appends, sendfile, splice and page faults use the kernel's size without asking. It can be raised by a
//     notification. It cannot be lowered, but the next read that comes back short does that.
//   - An append at the wrong size puts its bytes in the wrong pages, though the branch puts them right.

// resize drops a file's content, and raises the kernel's size by storing the last byte. Programs must be paused.
func (m *Mount) resize(n *node, path string) {
	if size, last := m.fs.WrittenEnd(path); size > 0 {
		m.kernel.storeContent(n, size-1, []byte{last}, nil)
	}
	m.kernel.dropContent(n)
}

// dropMisplaced is called for a write that the kernel has cached from start to end, but that belongs elsewhere.
// A last page that the write does not fill is left. The kernel has it locked until the reply, and does not trust it.
func (m *Mount) dropMisplaced(n *node, start, end int64) {
	page := int64(os.Getpagesize())
	if last := (end - 1) / page * page; start > last || end < last+page {
		end = last
	}
	m.kernel.beforeReply = func() { m.kernel.dropFirst(n, end) }
}
