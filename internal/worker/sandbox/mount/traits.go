package mount

import (
	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var _ branch.TraitKeeper = (*Mount)(nil)

// Traits returns the hard links and the modes of directories.
func (m *Mount) Traits() *pb.MountTraits {
	if !m.nodes.hasLinks.Load() && !m.nodes.hasModes.Load() {
		return nil
	}
	m.nodes.mu.Lock()
	defer m.nodes.mu.Unlock()
	traits, linked := &pb.MountTraits{Toggled: map[string]uint32{}}, map[*node]*pb.MountTraits_Linked{}
	var visit func(n *node, at string)
	visit = func(n *node, at string) {
		if toggled := n.toggled.Load(); toggled != 0 {
			traits.Toggled[at] = toggled
		}
		if len(n.others) > 0 {
			if linked[n] == nil {
				linked[n] = &pb.MountTraits_Linked{Kind: n.kind}
				traits.Linked = append(traits.Linked, linked[n])
			}
			linked[n].Paths = append(linked[n].Paths, at)
		}
		for name, child := range n.children {
			visit(child, keys.Child(at, name))
		}
	}
	visit(m.nodes.root, "")
	return traits
}

// SetTraits gives the mount those of another, before any program has looked at it.
func (m *Mount) SetTraits(traits *pb.MountTraits) {
	m.kernel.between(func() {
		t := m.nodes
		t.mu.Lock()
		defer t.mu.Unlock()
		for dir, toggled := range traits.GetToggled() {
			t.toggle(t.directory(dir), toggled)
		}
		for _, file := range traits.GetLinked() {
			t.linkAll(file.Paths, file.Kind)
		}
	})
}

// directory returns the node of a directory that the kernel need not know yet.
func (t *tree) directory(at string) *node {
	n := t.root
	for name := range namesIn(at) {
		n = t.child(n, name, agent.ModeDir)
	}
	return n
}
