package mount

import (
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/keys"
)

// Three guesses make a walk over many files fast. None changes what is recorded.
//
// Fetching ahead: a program that looks up the files of a directory that it has listed will probably go on,
// so the branch fetches the next ones from the stores in one call.
//
// Pushing content: the kernel follows every READ by distrusting the file's attributes, so a second pass
// over cached files would still cost a request each. While a program is reading what it looks up, a small
// file's lookup therefore leaves its attributes expired. The kernel must ask for them before it opens the
// file, and that request puts the content in its cache, where it takes the READ's place.
//
// Placeholders: content can be pushed only into an inode that exists. So while a program is reading, a
// listing makes inodes for its files, with made-up attributes and entries that have already expired. No path
// leads past such an entry without a lookup, and that one request records the file, pushes it and describes it.
const (
	// The wider window is for a program that has kept reading, which also need not wait for fetchAfter.
	fetchWindow, readingWindow = 64, 256
	// fetchAfter is how many of a directory's files are looked up before any are fetched ahead.
	fetchAfter = 2
	// Each directory in which that many were looked up earns this many others a fetch at their first lookup.
	earnedFetches, maxEarnedFetches = 2, 8
	// One READ earns minPushes pushes, and twice as many each time that a READ follows the last of them.
	minPushes, maxPushes = 32, 512
)

// fetchAhead is called before a name is looked up whose content is not at hand.
func (m *Mount) fetchAhead(r request, name string) {
	after, window := fetchAfter, fetchWindow
	if m.appetite.reading() && m.appetite.granted > minPushes {
		after, window = 0, readingWindow
	}
	names := m.nodes.following(r.node, name, after, window)
	for i, name := range names {
		names[i] = keys.Child(r.path, name)
	}
	if len(names) > 1 {
		r.fs.Prefetch(names)
	}
}

// following returns a listed name and the next ones, unless it is too early or they were returned before.
func (t *tree) following(dir *node, name string, after, window int) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := dir.children[name]
	if n == nil || n.seen {
		return nil
	}
	if dir.lookups++; dir.lookups == fetchAfter+1 {
		t.earned = min(t.earned+earnedFetches, maxEarnedFetches)
	}
	switch {
	case n.fetched:
		return nil
	case dir.lookups > after:
	case t.earned > 0:
		t.earned--
	default:
		return nil
	}
	var names []string
	rest := dir.listingAfter(n.id - 1)
	for _, entry := range rest[:min(len(rest), window)] {
		if next := dir.children[entry.Name]; next != nil && !next.fetched {
			next.fetched, names = true, append(names, entry.Name)
		}
	}
	return names
}

// appetite guesses whether programs are reading the files that they look up.
type appetite struct {
	// left is how many more files may be pushed. It is negative once one has been passed over.
	left, granted int
}

func (a *appetite) sawRead() {
	if a.left == -1 {
		a.granted = min(2*a.granted, maxPushes)
	} else if a.left < -1 {
		a.granted = 0
	}
	a.granted = max(a.granted, minPushes)
	a.left = a.granted
}

func (a *appetite) reading() bool { return a.granted > 0 && a.left >= -1 }

// take reports whether to push one more file.
func (a *appetite) take() bool {
	a.left--
	return a.left >= 0
}

// offerPlaceholder fills in a listed name's entry, if it is a file that the kernel knows nothing of.
//
// Its size is that of the largest push. A push past the end would grow the file, and the kernel would
// then take the lookup's attributes for stale and ask again.
func (m *Mount) offerPlaceholder(dir *node, entry fuse.DirEntry, out *fuse.EntryOut) {
	if entry.Mode != agent.ModeFile || !m.appetite.reading() {
		return
	}
	if n := m.nodes.referenceUnseen(dir, entry); n != nil {
		*out = fuse.EntryOut{NodeId: n.kernelID(), Attr: fuse.Attr{Ino: entry.Ino, Mode: agent.ModeFile, Nlink: 1, Size: transferBytes}}
	}
}

// referenceUnseen counts a reference to a listed name, unless it has gone or the kernel has had its node.
func (t *tree) referenceUnseen(dir *node, entry fuse.DirEntry) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := dir.children[entry.Name]
	if n == nil || n.id != entry.Ino || n.seen || n.references > 0 {
		return nil
	}
	n.references, n.placeholder, t.byID[n.kernelID()] = 1, true, n
	return n
}

// planPush is called for a file that has been looked up. It pushes the content now or plans to, or neither.
func (m *Mount) planPush(r request, info agent.Info) {
	n := r.node
	n.pushBytes = 0
	wanted := !n.seen && n.kind == agent.ModeFile && info.Size > 0 && info.Size <= transferBytes && m.appetite.take()
	if m.keepPrimed(r, info.Size) || !wanted {
		return
	}
	if n.pushBytes = int(info.Size); n.placeholder {
		m.push(r, padding(n.pushBytes))
	}
}

// padding is what a placeholder's content needs. The kernel trusts only whole pages, or a file's last.
// The true size will cut it off.
func padding(size int) int { return -size & (os.Getpagesize() - 1) }

// push carries out that plan. No process can have opened the file yet, so none holds a lock on its pages.
func (m *Mount) push(r request, padding int) {
	changes, size := m.changes.Load(), r.node.pushBytes
	r.node.pushBytes = 0
	spare := spareBuffers.Get().(*buffers)
	defer spareBuffers.Put(spare)
	// On an error, or a change of size, the kernel just reads the file itself.
	if count, err := r.fs.ReadAt(r.path, spare.reply[:size+1], 0); err != nil || count != size {
		return
	}
	content := spare.reply[:size+padding]
	clear(content[size:]) // the buffer last served another mount
	m.kernel.storeContent(r.node, 0, content)
	if m.changes.Load() != changes {
		m.kernel.dropContent(r.node) // an invalidation may have overtaken the content
	}
}
