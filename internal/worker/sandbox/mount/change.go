package mount

import (
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
)

// The kernel's copy of a file cannot be replaced under a program that is using it:
//
//   - A read takes a page and then the size, with no lock, and a file's last page has zeros after its end. A reader
//     that holds the old page when the size is raised returns those zeros, however long ago the page was dropped.
//   - A page that is written through a mapping goes back whole, over whatever has changed in the branch.
//   - An append goes to the size that the kernel knows.
//
// So the kernel is first asked to let the file go, which it does unless a program has it open or mapped. If it has,
// the change is made before any other request is answered, and whoever looks the file up next gets a new inode.
// Otherwise the sandbox is paused until the kernel is up to date.

// Change implements branch.Mirror.
func (m *Mount) Change(paths []string, apply func() []string) error {
	m.changing.Lock()
	defer m.changing.Unlock()
	defer m.rewatchOld()
	queued := 0
	for _, path := range paths {
		if dir, name := m.nodes.placeOfFile(path); dir != nil {
			m.dropName(dir, name)
			queued = mostWrites
		}
	}
	var changed []string
	var held bool
	m.kernel.answerQueued(queued, func() {
		if held = m.asked && !m.device.exact || slices.ContainsFunc(paths, m.nodes.holdsFile); !held {
			if changed = m.unlinkChanged(apply(), false); !m.asked {
				changed = nil
			}
		}
	})
	for _, path := range changed {
		m.invalidate(path, false)
	}
	if !held {
		return nil
	}
	err := m.device.options.Pause(func() {
		defer m.startHolders()()
		m.writeBackAll()
		for _, path := range m.unlinkChanged(m.keepIndexOpen(paths, apply), true) {
			m.invalidate(path, true)
		}
	})
	if err != nil {
		return fmt.Errorf("the worker cannot pause the programs that use the mount: %w", err)
	}
	return nil
}

// keepIndexOpen makes a change. If that removes git's index, as any git command may, its readers go on as after unlink(2).
func (m *Mount) keepIndexOpen(paths []string, apply func() []string) []string {
	dir, name := m.nodes.placeOfFile(gitcall.FullIndex)
	if dir == nil || !slices.Contains(paths, gitcall.FullIndex) {
		return apply()
	}
	handle, err := m.fs.Open(gitcall.FullIndex)
	changed := apply()
	switch {
	case err != nil: // it was gone already
	case m.fs.HasFile(gitcall.FullIndex):
		handle.Close()
	default:
		m.nodes.remove(dir, name, handle)
	}
	return changed
}

// placeOfFile returns the directory and name of a regular file that the kernel knows, or nil.
func (t *tree) placeOfFile(path string) (dir *node, name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := t.find(path); n != nil && n.kind == agent.ModeFile && n.references > 0 {
		return n.parent, n.name
	}
	return nil, ""
}
