package mount

import (
	"context"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/agent"
)

const (
	// maxDirPrefetches is how many directories are fetched in the background at once.
	maxDirPrefetches = 2
	// filesAhead is how many of a directory's files are fetched ahead for a program that is reading.
	filesAhead = 128
)

// dirReadahead hides the stores' latency from a program that walks a tree. Once it lists a directory that a
// depth-first walk would have come to next, those that follow are fetched while it works. Nothing is recorded
// until it asks for them.
type dirReadahead struct {
	ctx     context.Context
	cancel  context.CancelFunc
	places  chan struct{}
	running sync.WaitGroup
}

func newDirReadahead() *dirReadahead {
	s := &dirReadahead{places: make(chan struct{}, maxDirPrefetches)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

func (s *dirReadahead) stop() {
	s.cancel()
	s.running.Wait()
}

// readDirsAhead is called when a directory has been listed.
func (m *Mount) readDirsAhead(r request) {
	files := 0
	if m.window.reading() {
		files = filesAhead
	}
	for _, next := range m.nodes.expectAfter(r.node) {
		if !r.node.expected || next.prefetched {
			continue
		}
		select {
		case m.dirsAhead.places <- struct{}{}:
			next.prefetched = true
			path := m.nodes.path(next)
			m.dirsAhead.running.Go(func() {
				m.guard(func() { r.fs.PrefetchDir(m.dirsAhead.ctx, path, files) })
				<-m.dirsAhead.places
			})
		default:
		}
	}
}

// expectAfter marks and returns the first directory below dir, and the next two that are not.
func (t *tree) expectAfter(dir *node) (found []*node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	add := func(parent *node, entries []fuse.DirEntry, most int) {
		for _, entry := range entries {
			if len(found) == most {
				return
			}
			if next := parent.children[entry.Name]; entry.Mode == agent.ModeDir && next != nil && next.listing == nil {
				next.expected, found = true, append(found, next)
			}
		}
	}
	add(dir, dir.listing, 1)
	for n, most := dir, len(found)+2; n.parent != nil; n = n.parent {
		// A huge directory is not searched again for each of its subdirectories.
		rest := n.parent.listingAfter(n.id)
		add(n.parent, rest[:min(len(rest), readingWindow)], most)
	}
	return found
}
