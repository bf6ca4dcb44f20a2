package mount

import (
	"fmt"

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
	raw, err := m.device.top.SyscallConn()
	if err == nil {
		err = raw.Control(func(top uintptr) { _ = unix.Syncfs(int(top)) }) // its errors are those that writeBack has seen
	}
	if err != nil {
		m.fs.Fail(fmt.Errorf("collect the pages of mapped files: %w", err))
	}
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
