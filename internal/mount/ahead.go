package mount

import "github.com/branchyard/branchyard/agent"

// Two guesses make a walk over many files fast. Neither changes what is recorded.
//
// Fetching ahead: a program that looks up the files of a directory that it has listed will probably go on,
// so the branch fetches the next ones from the stores in one call.
//
// Pushing content: the kernel follows every READ by distrusting the file's attributes, so a second pass
// over cached files would still cost a request each. While a program is reading what it looks up, a small
// file's lookup therefore leaves its attributes expired. The kernel must ask for them before it opens the
// file, and that request puts the content in its cache, where it takes the READ's place.
const (
	fetchWindow = 64
	// fetchAfter is how many of a directory's files are looked up before any are fetched ahead.
	fetchAfter = 2
	// pushesPerRead is how many files are pushed on the strength of one READ.
	pushesPerRead = 32
)

// fetchAhead is called before a name is looked up.
func (m *Mount) fetchAhead(r request, name string) {
	names := m.nodes.following(r.node, name)
	for i, name := range names {
		names[i] = join(r.path, name)
	}
	if len(names) > 1 {
		r.fs.Prefetch(names)
	}
}

// following returns a listed name and the next ones, unless it is too early or they were returned before.
func (t *tree) following(dir *node, name string) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := dir.children[name]
	if n == nil || n.fetched || n.references > 0 {
		return nil
	}
	if dir.lookups++; dir.lookups <= fetchAfter {
		return nil
	}
	var names []string
	rest := dir.listingAfter(n.id - 1)
	for _, entry := range rest[:min(len(rest), fetchWindow)] {
		if next := dir.children[entry.Name]; next != nil && !next.fetched {
			next.fetched, names = true, append(names, entry.Name)
		}
	}
	return names
}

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
