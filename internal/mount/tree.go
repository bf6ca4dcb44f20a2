package mount

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/branch"
)

// node is one inode. Its id, generation and kind never change; the tree's lock guards the rest.
type node struct {
	// id is the inode number that programs see, and generation tells the branch from the device's others.
	id, generation uint64
	kind           uint32 // agent.ModeFile, agent.ModeLink or agent.ModeDir

	parent *node // nil for the root and once removed
	name   string
	// references counts the lookups that the kernel has not yet forgotten.
	references uint64

	children map[string]*node
	// absent holds the names that the kernel may remember as missing.
	absent map[string]struct{}
	// listing is the directory as its latest reader found it, in order of id.
	listing []fuse.DirEntry
	// changedNs is when a name in the directory last changed. Programs cache listings by that time.
	changedNs int64

	// lookups counts those of a directory's listed names, and fetched is set on a name that was fetched ahead.
	lookups int
	fetched bool

	// Only the goroutine that serves requests uses these. placeholder is set once a listing has made the
	// inode, seen once the kernel has looked it up, and pushBytes is the size of a push that is planned.
	placeholder, seen bool
	pushBytes         int

	// It alone uses these too. A placeholder is primed while it holds content that nobody has checked.
	// A directory is expected once a walk may come to it next, and scouted once it has been fetched for that.
	primed, expected, scouted bool

	// size is a file's, as the kernel was last told it. None of its cached pages is from a shorter file.
	size atomic.Int64

	// handle keeps a removed file's content for as long as a process may have it open.
	handle *branch.Handle
}

// kernelID is the node's name in requests and notifications.
func (n *node) kernelID() uint64 { return n.generation<<idBits | n.id }

// idBits is room for more nodes than a command has time to make, and more commands than a sandbox has time to run.
const idBits = 40

// tree maps inode numbers to paths. A name keeps its number until it is removed.
type tree struct {
	mu     sync.Mutex
	root   *node
	byID   map[uint64]*node // by kernelID
	lastID uint64
	// earned counts the directories that may be fetched ahead at their first lookup.
	earned int
}

func newTree(generation uint64) *tree {
	root := &node{id: 1, generation: generation, kind: agent.ModeDir, references: 1}
	// Ids serve as offsets in listings too, where 1 and 2 stand for "." and "..".
	return &tree{root: root, byID: map[uint64]*node{root.kernelID(): root}, lastID: 2}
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

// reference returns the node of a name that the kernel is about to be told of.
func (t *tree) reference(dir *node, name string, kind uint32) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.child(dir, name, kind)
	if n.references++; n.references == 1 {
		t.byID[n.kernelID()] = n
	}
	delete(dir.absent, name)
	return n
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
		n = &node{id: t.lastID, generation: dir.generation, kind: kind}
		dir.attach(name, n)
	}
	return n
}

func (n *node) attach(name string, child *node) {
	n.detach(name)
	if n.children == nil {
		n.children = map[string]*node{}
	}
	n.children[name], child.parent, child.name = child, n, name
}

func (n *node) detach(name string) *node {
	child := n.children[name]
	if child != nil {
		child.parent = nil
		delete(n.children, name)
	}
	return child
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
func (t *tree) remove(dir *node, name string, handle *branch.Handle) {
	t.mu.Lock()
	defer t.mu.Unlock()
	dir.noteAbsent(name)
	if n := dir.detach(name); n != nil && n.references > 0 {
		n.handle = handle
	} else if handle != nil {
		handle.Close()
	}
}

func (t *tree) move(from *node, fromName string, to *node, toName string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	from.noteAbsent(fromName)
	if n := from.detach(fromName); n != nil {
		to.attach(toName, n)
	}
}

func (n *node) noteAbsent(name string) {
	if n.absent == nil {
		n.absent = map[string]struct{}{}
	}
	n.absent[name] = struct{}{}
}

// takeAbsent returns the names that were missing from a directory, and forgets them.
func (t *tree) takeAbsent(dir *node) map[string]struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	absent := dir.absent
	dir.absent = nil
	return absent
}

func (t *tree) handle(n *node) *branch.Handle {
	t.mu.Lock()
	defer t.mu.Unlock()
	return n.handle
}

// files returns the regular files that the kernel knows.
func (t *tree) files() (files []*node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, n := range t.byID {
		if n.kind == agent.ModeFile {
			files = append(files, n)
		}
	}
	return files
}

func (t *tree) closeHandles() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, n := range t.byID {
		n.closeHandle()
	}
}

func (n *node) closeHandle() {
	if n.handle != nil {
		n.handle.Close()
		n.handle = nil
	}
}

// touch notes that a name in a directory has changed.
func (t *tree) touch(dir *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	dir.changedNs = max(time.Now().UnixNano(), dir.changedNs+1)
}

func (t *tree) changedNs(dir *node) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return dir.changedNs
}

// setListing replaces a directory's listing. An entry's offset is its id, so a reader that is part of
// the way through neither misses nor repeats a name when others come and go.
func (t *tree) setListing(dir *node, entries []branch.Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	listing := make([]fuse.DirEntry, 0, len(entries)+2)
	listing = append(listing,
		fuse.DirEntry{Name: ".", Mode: agent.ModeDir, Ino: dir.id, Off: 1},
		fuse.DirEntry{Name: "..", Mode: agent.ModeDir, Ino: cmp.Or(dir.parent, dir).id, Off: 2})
	for _, entry := range entries {
		id := t.child(dir, entry.Name, entry.Type).id
		listing = append(listing, fuse.DirEntry{Name: entry.Name, Mode: entry.Type, Ino: id, Off: id})
	}
	slices.SortFunc(listing, func(a, b fuse.DirEntry) int { return cmp.Compare(a.Off, b.Off) })
	dir.listing = listing
}

// listingAfter returns the entries past an offset, and whether the directory has a listing at all.
func (t *tree) listingAfter(dir *node, offset uint64) ([]fuse.DirEntry, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return dir.listingAfter(offset), dir.listing != nil
}

func (n *node) listingAfter(offset uint64) []fuse.DirEntry {
	first, _ := slices.BinarySearchFunc(n.listing, offset+1, func(entry fuse.DirEntry, offset uint64) int {
		return cmp.Compare(entry.Off, offset)
	})
	return n.listing[first:]
}
