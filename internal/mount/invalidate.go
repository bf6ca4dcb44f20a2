package mount

import (
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/branch"
)

// invalidate makes the kernel forget what it knows of a path that changed behind its back, and of the
// directories above it, which may have appeared or vanished with it.
//
// It holds no lock, because the kernel makes a notification wait for the requests in progress. That wait
// is also what makes it exact: once a name's entry is dropped, any lookup that saw the old state has been
// answered and its node is in the tree. Notifications fail only if the kernel has nothing to drop.
func (m *Mount) invalidate(path string) {
	dir, walked := m.nodes.root, ""
	for name := range strings.SplitSeq(path, "/") {
		walked = join(walked, name)
		m.nodes.touch(dir)
		m.server.InodeNotify(dir.id, 0, 0)

		// Dropping a directory's entry would break getcwd for the processes in it, so one that stays is left alone.
		n := m.nodes.referenced(dir, name)
		if n == nil || n.kind != agent.ModeDir {
			m.server.EntryNotify(dir.id, name)
			if n = m.nodes.referenced(dir, name); n == nil {
				return
			}
		}
		if n.kind != agent.ModeDir {
			m.server.InodeNotify(n.id, 0, 0)
			return
		}
		// The kernel has looked this directory up, so asking about it adds no read.
		if info, err := (branch.FS{Branch: m.branch}).Stat(walked); walked == path || err != nil || !info.IsDir() {
			m.nodes.remove(dir, name, nil)
			m.server.EntryNotify(dir.id, name)
			return
		}
		dir = n
	}
}
