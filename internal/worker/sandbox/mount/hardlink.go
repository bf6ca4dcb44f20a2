package mount

import (
	"fmt"
	"path"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/access"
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
		if ns, moved := m.retime(source.node, path); moved {
			info.MtimeNs = ns
		}
		*out = m.entry(source.node, path, info)
		return nil
	})
}

// retime lets the branch move the time of a node that has several names, once it has got those at or under a path.
func (m *Mount) retime(n *node, top string) (ns int64, moved bool) {
	if m.nodes.links(n) == 1 {
		return 0, false
	}
	names := append([]string{m.nodes.path(n)}, m.nodes.otherPaths(n)...)
	placed := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !access.Within(name, top) })
	return m.fs.RetimeLinks(names, placed)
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
	return l.change(func(path string) error { return l.fs.WriteAt(path, p, offset) }, offset)
}

func (l linked) Truncate(size int64) error {
	return l.change(func(path string) error { return l.fs.Truncate(path, size) }, size)
}

// change alters the content from an offset on. If there is no room for that at every name, it takes back what it has
// added. What it has overwritten is gone, so the branch then fails rather than land names that differ.
func (l linked) change(at func(path string) error, offset int64) error {
	before, err := l.Stat()
	if err != nil {
		return err
	}
	var done []string
	err = l.mount.atEachName(l.request, func(path string) error {
		done = append(done, path)
		return at(path)
	})
	if err == nil || branch.Errno(err) == syscall.ESTALE { // the branch has been submitted as it is
		return err
	}
	for _, path := range done[:len(done)-1] {
		if offset < before.Size || l.fs.Truncate(path, before.Size) != nil {
			l.fs.Fail(fmt.Errorf("change every name of a hard-linked file: %w", err))
		}
	}
	return err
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

func (t *tree) otherPaths(n *node) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.pathsOf(n.others)
}

func (t *tree) pathsOf(names []link) (paths []string) {
	for _, other := range names {
		if dir, removed := t.locate(other.dir); !removed {
			paths = append(paths, keys.Child(dir, other.name))
		}
	}
	return paths
}

// unlinkChanged separates the names that have changed from the others of their nodes. Under a directory that has
// changed, those are only the ones that have gone with it. It returns the paths, with those of the names added.
func (m *Mount) unlinkChanged(changed []string, mayBeOpen bool) []string {
	if !m.nodes.hasLinks.Load() {
		return changed
	}
	isChanged := map[string]bool{}
	for _, path := range changed {
		isChanged[path] = true
	}
	for n, paths := range m.nodes.linkedUnder(isChanged) {
		staying := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return isChanged[path] || !m.fs.HasFile(path) })
		if len(staying) == len(paths) {
			continue
		}
		if mayBeOpen {
			if heir := m.heirAmong(n, slices.Concat(staying, paths)); !slices.Contains(staying, heir) {
				m.nodes.separate(n, staying...)
				staying, changed = []string{heir}, append(changed, heir)
			}
		}
		for _, path := range paths {
			if !slices.Contains(staying, path) {
				m.nodes.separate(n, path)
				changed = append(changed, path)
			}
		}
	}
	return changed
}

// heirAmong returns the name with which a node stays. The kernel does not say by which one a descriptor was opened.
// So it may be one that a move has replaced, and otherwise its writes must not go to scratch alone.
func (m *Mount) heirAmong(n *node, paths []string) string {
	if moved := slices.IndexFunc(paths, m.fs.Moved); moved >= 0 {
		n.wasLinked = true
		return paths[moved]
	}
	return m.landingAmong(paths)
}

// landingAmong returns the first of some paths that is not scratch, or else the first.
func (m *Mount) landingAmong(paths []string) string {
	scratch, _ := m.fs.Branch.ScratchAmong(slices.Clone(paths)) // after an error, nothing can land
	return paths[max(0, slices.IndexFunc(paths, func(path string) bool { return !slices.Contains(scratch, path) }))]
}

// linkedUnder returns all the paths of each node that has several, if one is at or under some.
func (t *tree) linkedUnder(tops map[string]bool) map[*node][]string {
	t.mu.Lock()
	defer t.mu.Unlock()
	linked := map[*node][]string{}
	var visit func(n *node)
	visit = func(n *node) {
		for _, child := range n.children {
			visit(child)
		}
		if len(n.others) > 0 && linked[n] == nil {
			linked[n] = t.pathsOf(append([]link{{n.parent, n.name}}, n.others...))
		}
	}
	for path := range tops {
		if n := t.find(path); n != nil && path != "" {
			visit(n)
		}
	}
	return linked
}

// separate takes some names from a node, if it has them. Several stay linked to each other.
func (t *tree) separate(n *node, paths ...string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, at := range paths {
		if t.find(at) == n {
			t.find(keys.Parent(at)).detach(path.Base(at))
		}
	}
	if len(paths) > 1 {
		t.linkAll(paths, n.kind)
	}
}

// linkAll gives some names one node, which the kernel need not know yet.
func (t *tree) linkAll(paths []string, kind uint32) {
	n := t.child(t.directory(keys.Parent(paths[0])), path.Base(paths[0]), kind)
	n.seen = true // or it might be given the cached inode of one of its names
	for _, other := range paths[1:] {
		t.directory(keys.Parent(other)).attach(path.Base(other), n)
	}
	t.hasLinks.Store(true)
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
