package mount

import (
	"os"
	"time"

	"github.com/branchyard/branchyard/agent"
)

// The kernel keeps a size for each file, apart from its attributes and pages, and no invalidation resets it.
// When a typed call changes the size of a file that is open, that matters in three ways:
//
//   - Appends, sendfile, splice and page faults use the kernel's size without asking. It can be raised by a
//     notification. It cannot be lowered, but the next read that comes back short does that.
//   - A file's last page is cached with zeros after its end. If the kernel hears of a larger size before
//     that page is dropped, a reader gets the zeros as content.
//   - An append at the wrong size puts its bytes in the wrong pages, though the branch puts them right.

// A reader takes a page and then the size, with no lock. So one that has just read the last page can still pair it
// with a size that is raised after the drop, and nothing tells when it is through. A file that was read within
// lately therefore gives it headStart, which makes that rare and not impossible.
const lately, headStart = 100 * time.Millisecond, 300 * time.Microsecond

// resize drops a node's content. If the file has grown, it then raises the kernel's size by storing the last byte.
func (m *Mount) resize(n *node, size int64, last byte) {
	m.kernel.dropContent(n)
	if n.kind == agent.ModeFile && size > n.size.Load() {
		if read := n.lastRead.Load(); read != nil && time.Since(*read) < lately {
			time.Sleep(headStart)
		}
		m.kernel.storeContent(n, size-1, []byte{last}, nil)
		m.kernel.dropContent(n) // the byte may have changed by now
	}
	n.size.Store(size)
}

// tellSize is called for a reply that holds a node's size, and that may have overtaken a change's invalidation.
func (m *Mount) tellSize(r request, size int64) {
	n := r.node
	if n.kind != agent.ModeFile || !n.seen || size <= n.size.Load() {
		n.size.Store(size)
		return
	}
	var last [1]byte
	if file, err := m.content(r); err == nil {
		_, _ = file.ReadAt(last[:], size-1) // if it is gone, that change has an invalidation of its own
	}
	m.kernel.beforeReply = func() { m.resize(n, size, last[0]) }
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
