package mount

import (
	"syscall"

	"github.com/branchyard/branchyard/agent"
)

// Preparing a reply takes all the work out of a lookup's round trip. After a reply the server has nothing to do until the
// program has woken, read the file and asked for the next. So while lookups follow a listing's order, it uses that
// time to put the next file's content in its placeholder, and to encode the reply. A reply that comes within a
// microsecond or so often finds the program's CPU still awake, which saves ten more.
//
// None of that is recorded, and it may not even be true by then. No path leads to the content but through the
// file's lookup. If that is the very next request, and the branch confirms its forecast, it gets the ready reply.
// Otherwise it takes the usual way, and replaces or drops the content.

// prepareAfter is called once the lookup of a name in a directory has been answered.
func (m *Mount) prepareAfter(dir request, n *node) {
	if n.kind != agent.ModeFile {
		return
	}
	inOrder := n == m.nextInOrder || m.nextInOrder == nil && m.wasInOrder
	next, name := m.nodes.unseenFileAfter(dir.node, n)
	m.nextInOrder, m.wasInOrder = next, inOrder
	if !inOrder || next == nil || m.fs.BuildToolStarts() > 0 && dir.fs.IsBuildTool != nil && dir.fs.IsBuildTool() {
		return // the branch must hear who a build tool's lookups are from
	}
	path, err := dir.child(name)
	if err != nil {
		return
	}
	// A program that only looks at attributes gets no content.
	cached := m.device.cache.has(path)
	pushing := m.window.left > 0 && !cached
	if pushing && !next.placeholder || !pushing && next.preloaded {
		return
	}
	forecast := m.fs.Forecast(path)
	if forecast == nil || !pushable(forecast.Info) {
		return
	}
	m.expectContent(dir.node, name, path, contentOf(forecast.Digest(), forecast.Info))
	if pushing {
		next.preloaded = true
		push := encodePush(next, forecast.Content, padding(len(forecast.Content)))
		_ = m.kernel.device.use(func(device int) { sendParts(device, push) }) // an ended connection needs none
	}
	reply := encodeMessage(0, m.entry(next, path, forecast.Info), 0)
	m.kernel.shortcut = func(device int, request []byte) bool {
		if !isLookup(request, dir.node, name) || !m.fs.Confirm(forecast, func() {
			copy(unique(reply), unique(request))
			_, _ = transfer(syscall.SYS_WRITE, device, reply) // it fails if the caller has died
		}) {
			return false
		}
		m.nodes.reference(dir.node, name, next.kind)
		next.preloaded, next.seen = false, true
		next.hasPages = pushing || next.inherited.Load() != 0
		if next.hasPages {
			m.fs.NoteContentRead(path)
		}
		if !cached {
			m.window.take()
		}
		m.prepareAfter(dir, next)
		return true
	}
}

// unseenFileAfter returns the entry that a directory lists after n, if it is a file that was never looked up.
func (t *tree) unseenFileAfter(dir, n *node) (next *node, name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if rest := dir.listingAfter(n.id); len(rest) > 0 {
		if next = dir.children[rest[0].Name]; next != nil && next.kind == agent.ModeFile && !next.seen {
			return next, rest[0].Name
		}
	}
	return nil, ""
}
