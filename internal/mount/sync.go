package mount

import "github.com/branchyard/branchyard/agent"

// sync brings the branch the pages that programs have written through mappings of the files at or under a path.
//
// The kernel does not say which files are mapped, but writes a page before it drops it. Like an invalidation,
// this holds no lock.
func (m *Mount) sync(path string) {
	files := m.nodes.filesUnder(path)
	for _, n := range files {
		m.kernel.dropContent(n)
	}
	if len(files) > 0 {
		m.kernel.catchUp()
	}
}

// filesUnder returns the regular files that the kernel knows at or under a path.
func (t *tree) filesUnder(path string) []*node {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.root
	for name := range namesIn(path) {
		if n = n.children[name]; n == nil {
			return nil
		}
	}
	return n.appendFiles(nil)
}

func (n *node) appendFiles(files []*node) []*node {
	if n.kind == agent.ModeFile && n.references > 0 {
		return append(files, n)
	}
	for _, child := range n.children {
		files = child.appendFiles(files)
	}
	return files
}
