package mount

import (
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// A workspace, like git, has no hard links. So each name of a linked node is a file of its own in the branch, and the
// mount makes every change to all of them. A name that changes in any other way leaves its node, as if renamed over.

// maxLinks bounds the work of one write.
const maxLinks = 1000

// A link is one name of a node.
type link struct {
	dir  *node
	name string
}

// Link gives a file another name.
func (m *Mount) Link(_ <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return m.dispatch(&in.InHeader, func(dir request) error {
		path, err := dir.child(name)
		if err != nil {
			return err
		}
		source := m.locate(dir, in.Oldnodeid)
		switch {
		case source.removed:
			return syscall.ENOENT
		case m.nodes.links(source.node) >= maxLinks:
			return syscall.EMLINK
		}
		info, err := dir.fs.Copy(source.path, path)
		if err != nil {
			return err
		}
		m.nodes.link(dir.node, name, source.node)
		m.nodes.touch(dir.node)
		*out = m.entry(source.node, path, info)
		return nil
	})
}

// atEachName makes a change at the request's path, and then at its node's other names.
func (m *Mount) atEachName(r request, change func(path string) error) error {
	err := change(r.path)
	for _, path := range m.nodes.otherPaths(r.node) {
		if err == nil {
			err = change(path)
		}
	}
	return err
}

// linked is the content of a node that has several names.
type linked struct {
	named
	mount   *Mount
	request request
}

func (l linked) WriteAt(p []byte, offset int64) error {
	return l.mount.atEachName(l.request, func(path string) error { return l.fs.WriteAt(path, p, offset) })
}

func (l linked) Truncate(size int64) error {
	return l.mount.atEachName(l.request, func(path string) error { return l.fs.Truncate(path, size) })
}

func (t *tree) link(dir *node, name string, n *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	dir.attach(name, n)
	delete(dir.absent, name)
	t.count(n)
	t.hasLinks.Store(true)
}

// links returns how many names a node has, if it has not been removed.
func (t *tree) links(n *node) uint32 {
	if !t.hasLinks.Load() {
		return 1
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return uint32(1 + len(n.others))
}

func (t *tree) otherPaths(n *node) (paths []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, other := range n.others {
		if dir, removed := t.locate(other.dir); !removed {
			paths = append(paths, keys.Child(dir, other.name))
		}
	}
	return paths
}

// unlinkChanged takes the names at and under some paths from their nodes, where those have others.
// It returns the paths, with those of the names added.
func (t *tree) unlinkChanged(changed []string) []string {
	if !t.hasLinks.Load() {
		return changed
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	var visit func(dir *node, name, path string)
	visit = func(dir *node, name, path string) {
		n := dir.children[name]
		if n == nil {
			return
		}
		for child := range n.children {
			visit(n, child, keys.Child(path, child))
		}
		if len(n.others) > 0 {
			dir.detach(name)
			changed = append(changed, path)
		}
	}
	for _, path := range slices.Clone(changed) {
		if dir := t.find(keys.Parent(path)); dir != nil && path != "" {
			visit(dir, path[strings.LastIndexByte(path, '/')+1:], path)
		}
	}
	return changed
}

func (n *node) addName(dir *node, name string) {
	if n.parent == nil {
		n.parent, n.name = dir, name
	} else {
		n.others = append(n.others, link{dir, name})
	}
}

func (n *node) dropName(dir *node, name string) {
	switch at := slices.Index(n.others, link{dir, name}); {
	case at >= 0:
		n.others = slices.Delete(n.others, at, at+1)
	case len(n.others) > 0:
		n.parent, n.name, n.others = n.others[0].dir, n.others[0].name, n.others[1:]
	default:
		n.parent = nil
	}
}
