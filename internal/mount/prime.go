package mount

import (
	"bytes"

	"github.com/branchyard/branchyard/internal/keys"
)

// primer takes the push out of a lookup's round trip. After a reply the server has nothing to do until the
// program has woken, read the file and asked for the next. So while lookups follow a listing's order, it uses
// that time to put the next file's prefetched content in its placeholder.
//
// That content is not recorded, and may not even be the branch's. No path leads to it but through the file's
// lookup, which records the file, reads it, and drops the content unless it is the same.
type primer struct {
	// next is the placeholder that follows the last lookup, and content is what it was primed with.
	next    *node
	content []byte
}

// planPrime is called when a name in a directory has been looked up.
func (m *Mount) planPrime(dir request, n *node) {
	m.kernel.afterReply = func() {
		inOrder := n == m.primer.next
		next, name := m.nodes.placeholderAfter(dir.node, n)
		if m.primer = (primer{next: next}); !inOrder || next == nil || m.appetite.left <= 0 {
			return
		}
		content := dir.fs.Peek(keys.Child(dir.path, name))
		if len(content) == 0 || len(content) > transferBytes {
			return
		}
		next.primed, m.primer.content = true, content
		m.kernel.storeContent(next, 0, content, padding(len(content)))
	}
}

// placeholderAfter returns the entry that a directory lists after n, if it is a placeholder that was never looked up.
func (t *tree) placeholderAfter(dir, n *node) (next *node, name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if rest := dir.listingAfter(n.id); len(rest) > 0 {
		if next = dir.children[rest[0].Name]; next != nil && next.placeholder && !next.seen {
			return next, rest[0].Name
		}
	}
	return nil, ""
}

// keepPrimed reports whether a file that has been looked up already holds its true content.
// If it holds any other, that is dropped.
func (m *Mount) keepPrimed(r request, size int64) bool {
	if !r.node.primed {
		return false
	}
	r.node.primed = false
	if content := m.primer.content; r.node == m.primer.next && size > 0 && size == int64(len(content)) && bytes.Equal(r.fs.Peek(r.path), content) {
		return true
	}
	m.kernel.dropContent(r.node)
	return false
}
