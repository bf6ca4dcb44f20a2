package mount

import "github.com/branchyard/branchyard/agent"

// Pushing content: the kernel follows every READ by distrusting the file's attributes, so a second pass
// over cached files would still cost a request each. While a program is reading what it looks up, a small
// file's lookup therefore leaves its attributes expired. The kernel must ask for them before it opens the
// file, and that request puts the content in its cache, where it takes the READ's place.
const pushesPerRead = 32

// planPush reports whether to push the content of a file that the kernel has never seen.
func (m *Mount) planPush(n *node, info agent.Info) bool {
	if m.pushes == 0 || n.seen || n.kind != agent.ModeFile || info.Size == 0 || info.Size > transferBytes {
		return false
	}
	m.pushes--
	n.pushBytes = int(info.Size)
	return true
}

// push carries out that plan. No process can have opened the file yet, so none holds a lock on its pages.
func (m *Mount) push(r request) {
	changes := m.changes.Load()
	spare := spareBuffers.Get().(*buffers)
	defer spareBuffers.Put(spare)
	content := spare.reply[:r.node.pushBytes+1]
	// On an error, or a change of size, the kernel just reads the file itself.
	if count, err := r.fs.ReadAt(r.path, content, 0); err != nil || count != r.node.pushBytes {
		return
	}
	m.kernel.storeContent(r.node, content[:r.node.pushBytes])
	if m.changes.Load() != changes {
		m.kernel.dropContent(r.node) // an invalidation may have overtaken the content
	}
}
