package mount

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/hold"
)

// The kernel tells the mount of no open, so the holders of a file are found in /proc, while a move has paused them.

var _ branch.HoldFinder = (*Mount)(nil)

// letGoPatience is how long the kernel has to show that some files are not in use. It may be waiting for an answer,
// which waits for the branch, whose lock the move has.
const letGoPatience = 20 * time.Millisecond

// holders finds who holds files during one pause. It scans at most once.
type holders func() (byInode map[uint64]hold.Holds, all bool)

// startHolders must be called as a pause begins.
func (m *Mount) startHolders() (end func()) {
	m.holders = sync.OnceValues(m.device.options.Holds)
	return func() { m.holders = nil }
}

// holdsOf returns the holds of a file that has had no further names since the pause began, unless it still has.
func (m *Mount) holdsOf(n *node) hold.Holds {
	byInode, all := m.holders()
	holds := byInode[n.id]
	if !all || len(holds) > 0 && (n.wasLinked || m.nodes.links(n) > 1) {
		return append(slices.Clip(holds), hold.Hold{Use: hold.Unknown})
	}
	return holds
}

// Holds implements branch.HoldFinder. Unless a change has paused the sandbox, no file is in use.
func (m *Mount) Holds(paths []string) map[string]hold.Holds {
	if m.holders == nil || !m.mayBeInUse(paths) {
		return nil
	}
	byInode, _ := m.holders()
	byPath := map[string]hold.Holds{}
	for n, names := range m.nodes.namesOf(byInode) {
		for _, path := range names {
			byPath[path] = m.holdsOf(n)
		}
	}
	return byPath
}

// mayBeInUse asks the kernel to let some files go, which costs far less than a scan.
func (m *Mount) mayBeInUse(paths []string) bool {
	stays := func(path string) bool {
		dir, name := m.nodes.placeOfFile(path)
		if dir == nil {
			return false
		}
		n := m.nodes.referenced(dir, name)
		m.dropName(dir, name)
		return n != nil && !errors.Is(m.kernel.tryDropAttributes(n), syscall.ENOENT)
	}
	answer := make(chan bool, 1)
	go func() { answer <- slices.ContainsFunc(paths, stays) }()
	select {
	case inUse := <-answer:
		return inUse
	case <-time.After(letGoPatience):
		return true
	}
}

// namesOf returns the paths of the files that have some inode numbers.
func (t *tree) namesOf(inodes map[uint64]hold.Holds) map[*node][]string {
	t.mu.Lock()
	defer t.mu.Unlock()
	names := map[*node][]string{}
	for _, n := range t.byID {
		if inodes[n.id] != nil && n.parent != nil && n.kind == agent.ModeFile {
			names[n] = t.pathsOf(append([]link{{n.parent, n.name}}, n.others...))
		}
	}
	return names
}

// leaveOld takes a name from a file that is in use, if a move has replaced that. Its node keeps the old bytes.
func (m *Mount) leaveOld(dir *node, name string, n *node, path string) (left bool) {
	defer func() { n.wasLinked = false }()
	old := m.fs.TakeOld(path, func() hold.Use { return m.holdsOf(n).Use() })
	if old == nil {
		return false
	}
	m.nodes.remove(dir, name, old)
	m.nodes.hasOld.Store(true)
	m.old = append(m.old, n)
	// A watch stays on its inode. Deleting a name of that sends IN_DELETE_SELF, as a rename over the file would.
	if err := m.withAlias(n, old.Info(), func() { m.kernel.deleteEntry(top, aliasName, n) }); err != nil {
		m.fs.Fail(fmt.Errorf("tell the kernel that %q was replaced: %w", path, err))
	}
	return true
}

// rewatchOld follows each change. It drops the pages of the old files whose next read the branch must hear of.
func (m *Mount) rewatchOld() {
	m.old = slices.DeleteFunc(m.old, func(n *node) bool {
		old, isKept := m.nodes.handle(n).(*branch.OldFile)
		if isKept && old.WatchedAgain() {
			m.kernel.dropContent(n)
		}
		return !isKept
	})
	if m.fs.WatchesRemoved() {
		for n, handle := range m.nodes.removedFiles() {
			if handle.WatchedAgain() {
				m.kernel.dropContent(n)
			}
		}
	}
}

// removedFiles returns those that programs have removed, and may still hold.
func (t *tree) removedFiles() map[*node]*branch.Handle {
	t.mu.Lock()
	defer t.mu.Unlock()
	removed := map[*node]*branch.Handle{}
	for _, n := range t.byID {
		if handle, is := n.handle.(*branch.Handle); is {
			removed[n] = handle
		}
	}
	return removed
}

// withAlias tells the kernel a file's attributes by another name, which drop must take away.
func (m *Mount) withAlias(n *node, info agent.Info, drop func()) error {
	m.nodes.referenceAgain(n)
	defer drop()
	return m.device.listInTop([]alias{{aliasName, fuse.EntryOut{NodeId: n.kernelID(), Attr: m.attributes(n, m.nodes.path(n), info)}}})
}

// refuseIfOld fails a change to a file that a move has replaced.
func (m *Mount) refuseIfOld(r request) error {
	if old, isOld := m.nodes.handle(r.node).(*branch.OldFile); isOld {
		return old.Refuse()
	}
	return nil
}
