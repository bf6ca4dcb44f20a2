package mount

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/agent"
)

// tree maps inode numbers to paths. A name keeps its number until it is removed.
type tree struct {
	mu     sync.Mutex
	root   *node
	byID   map[uint64]*node // by kernelID
	lastID uint64
	// hasLinks is set once any node has had several names, and hasModes once a directory has had a mode of its own.
	hasLinks, hasModes atomic.Bool
	// hasOld is set once a node has kept a file through a move.
	hasOld atomic.Bool
	// generation is that of every node but the root.
	generation uint64
	// earned counts the directories that may be fetched ahead at their first lookup.
	earned int
}

// newRoot returns the one node that is the same inode for every branch.
func newRoot() *node { return &node{id: 1, generation: 1, kind: agent.ModeDir, references: 1} }

func newTree(generation uint64) *tree {
	root := newRoot()
	// Ids serve as offsets in listings too, where 1 and 2 stand for "." and "..".
	return &tree{root: root, byID: map[uint64]*node{root.kernelID(): root}, lastID: 2, generation: generation}
}

// resolve returns a node and its path.
func (t *tree) resolve(id uint64) (n *node, path string, removed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n = t.byID[id]
	path, removed = t.locate(n)
	return n, path, removed
}

// path returns a node's path, which is the root's if it has been removed.
func (t *tree) path(n *node) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	path, _ := t.locate(n)
	return path
}

func (t *tree) locate(n *node) (path string, removed bool) {
	names := make([]string, 0, 16)
	for at := n; at != t.root; at = at.parent {
		if at == nil {
			return "", true
		}
		names = append(names, at.name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/"), false
}

func (t *tree) find(path string) *node {
	n := t.root
	for name := range namesIn(path) {
		if n = n.children[name]; n == nil {
			break
		}
	}
	return n
}

// namesIn yields the names that make up a path. The root's has none.
func namesIn(path string) iter.Seq[string] {
	return strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' })
}

// reference returns the node of a name that the kernel is about to be told of.
func (t *tree) reference(dir *node, name string, kind uint32) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.child(dir, name, kind)
	t.count(n)
	delete(dir.absent, name)
	return n
}

// referenceAgain is reference for a node that the kernel is told of by another name.
func (t *tree) referenceAgain(n *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.count(n)
}

func (t *tree) count(n *node) {
	if n.references++; n.references == 1 {
		t.byID[n.kernelID()] = n
	}
}

// referenced returns the node of a name, if the kernel may know it.
func (t *tree) referenced(dir *node, name string) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := dir.children[name]; n != nil && n.references > 0 {
		return n
	}
	return nil
}

func (t *tree) child(dir *node, name string, kind uint32) *node {
	n := dir.children[name]
	if n == nil || n.kind != kind {
		t.lastID++
		n = &node{id: t.lastID, generation: t.generation, kind: kind}
		dir.attach(name, n)
	}
	return n
}

// forget drops references. Only the kernel's request for a node that it has forgotten would find none.
func (t *tree) forget(id, references uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.byID[id]
	if n == nil || n == t.root {
		return
	}
	if n.references -= min(references, n.references); n.references == 0 {
		delete(t.byID, id)
		n.closeHandle()
	}
}

// remove takes a name away. Its node keeps handle, which may be nil, until the kernel forgets it.
func (t *tree) remove(dir *node, name string, handle keptFile) {
	t.mu.Lock()
	defer t.mu.Unlock()
	dir.noteAbsent(name)
	if n := dir.detach(name); n != nil && n.references > 0 && n.parent == nil {
		n.handle = handle
	} else if handle != nil {
		handle.Close()
	}
}

// move renames a node, and returns the files and links at or under it that the kernel knows.
func (t *tree) move(from *node, fromName string, to *node, toName string) []*node {
	t.mu.Lock()
	defer t.mu.Unlock()
	from.noteAbsent(fromName)
	n := from.detach(fromName)
	if n == nil {
		return nil
	}
	to.attach(toName, n)
	return n.appendKnownFiles(nil)
}

func (n *node) appendKnownFiles(files []*node) []*node {
	if n.kind != agent.ModeDir && n.references > 0 {
		files = append(files, n)
	}
	for _, child := range n.children {
		files = child.appendKnownFiles(files)
	}
	return files
}

func (t *tree) childNames(dir *node) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(dir.children))
}

// takeAbsent returns the names that were missing from a directory, and forgets them.
func (t *tree) takeAbsent(dir *node) map[string]struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	absent := dir.absent
	dir.absent = nil
	return absent
}

func (t *tree) handle(n *node) keptFile {
	t.mu.Lock()
	defer t.mu.Unlock()
	return n.handle
}

func (t *tree) closeHandles() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, n := range t.byID {
		n.closeHandle()
	}
}

// touch notes that a name in a directory has changed.
func (t *tree) touch(dir *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	dir.changedNs = max(time.Now().UnixNano(), dir.changedNs+1)
}

// showTime returns a node's change time, given the branch's. It never goes back.
func (t *tree) showTime(dir *node, branchNs int64) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	dir.changedNs = max(dir.changedNs, branchNs)
	return dir.changedNs
}
