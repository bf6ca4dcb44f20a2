package mount

import (
	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/agent"
)

// Sync brings the branch the pages that programs have written through mappings, if the kernel holds a file at or
// under a path.
//
// Dropping the files' pages would do that too, but only a pause makes it safe: see Change.
func (m *Mount) Sync(path string) {
	if m.nodes.holdsFile(path) {
		m.writeBackAll()
	}
}

func (m *Mount) writeBackAll() {
	_ = m.device.withTop(unix.Syncfs) // it fails once the sandbox is gone, or with an error that writeBack has seen
	m.kernel.catchUp()
}

// holdsFile reports whether the kernel knows a regular file at or under a path.
func (t *tree) holdsFile(path string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.find(path)
	return n != nil && n.holdsFile()
}

func (n *node) holdsFile() bool {
	for _, child := range n.children {
		if child.holdsFile() {
			return true
		}
	}
	return n.kind == agent.ModeFile && n.references > 0
}
