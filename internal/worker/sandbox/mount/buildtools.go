package mount

import "github.com/branchyard/branchyard/agent"

// validity returns for how long the kernel may keep a node's attributes. It must ask each time about the few files at
// which the branch waits for a build tool to look.
func (m *Mount) validity(n *node, path string) uint64 {
	if n.kind != agent.ModeDir && m.fs.AwaitsBuildTool(path) {
		return 0
	}
	n.keepsAttributes.Store(true)
	return forever
}

// forgetLapsedTimes comes before each reply. If the request has had the folders dated anew, the kernel drops their times.
// If it came from a new build tool, the kernel drops the files' too, so that the branch hears which ones that looks at.
func (m *Mount) forgetLapsedTimes() {
	if now := m.fs.Redatings(); m.redatings.Swap(now) != now {
		m.dropAttributesIf(func(n *node) bool { return n.kind == agent.ModeDir })
	}
	if now := m.fs.BuildToolStarts(); m.toolStarts.Swap(now) != now {
		m.dropAttributesIf(func(n *node) bool { return n.kind != agent.ModeDir && n.keepsAttributes.Swap(false) })
	}
}

func (m *Mount) dropAttributesIf(lapsed func(*node) bool) {
	for _, n := range m.nodes.matching(lapsed) {
		m.kernel.dropAttributes(n)
	}
}

// matching returns some of the nodes that the kernel knows.
func (t *tree) matching(wanted func(*node) bool) (nodes []*node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, n := range t.byID {
		if wanted(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
