package mount

import (
	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// invalidate makes the kernel forget what it knows of a path that changed behind its back, and of the
// directories above it, which may have appeared or vanished with it.
//
// Requests must be answered meanwhile, because the kernel makes a notification wait for the requests in progress. That wait
// is also what makes it exact: once a name's entry is dropped, any lookup that saw the old state has been
// answered and its node is in the tree.
// Unless programs are paused, the kernel held no such file at the change, and so has no old content of it.
// Notifications fail only if the kernel has nothing to drop.
func (m *Mount) invalidate(path string, paused bool) {
	dir, walked := m.nodes.root, ""
	for name := range namesIn(path) {
		walked = keys.Child(walked, name)
		child := m.invalidateName(dir, name, walked, paused)
		m.invalidateListing(dir)
		if dir = child; dir == nil {
			return
		}
	}
	// The path is a directory that stays, though another may have been renamed over it.
	for name := range m.nodes.takeAbsent(dir) {
		m.kernel.dropEntry(dir, name)
	}
	m.invalidateListing(dir)
}

func (m *Mount) invalidateListing(dir *node) {
	m.nodes.touch(dir)
	m.kernel.dropContent(dir)
}

// dropName makes the kernel forget a name, and its inode unless a program is using that.
func (m *Mount) dropName(dir *node, name string) {
	m.kernel.dropEntry(dir, name)
	if n := m.nodes.referenced(dir, name); n != nil {
		m.kernel.dropHolder(n)
	}
}

// invalidateName drops one name, unless it was a directory and still is. It then returns that directory,
// since dropping it would break getcwd for the processes inside.
func (m *Mount) invalidateName(dir *node, name, path string, paused bool) *node {
	n := m.nodes.referenced(dir, name)
	if n == nil || n.kind != agent.ModeDir {
		m.dropName(dir, name)
		if paused {
			m.kernel.catchUp() // to hear whether the kernel has let it go
		}
		if n = m.nodes.referenced(dir, name); n == nil {
			return nil
		}
	}
	if n.kind != agent.ModeDir {
		if n.kind == agent.ModeLink {
			m.kernel.dropContent(n)
		} else if paused && n.kind == agent.ModeFile {
			m.resize(dir, name, n, path)
		}
		return nil
	}
	// The kernel goes on relying on the answer, so it is right that this counts as a read.
	if m.fs.StillDir(path) {
		return n
	}
	// A mapping of a file under it would otherwise go on taking writes that have nowhere to go.
	for _, child := range m.nodes.childNames(n) {
		m.invalidateName(n, child, keys.Child(path, child), paused)
	}
	m.nodes.remove(dir, name, nil)
	m.kernel.dropEntry(dir, name)
	return nil
}
