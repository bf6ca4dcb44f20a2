package mount

import (
	"context"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/agent"
)

const (
	// maxScouts is how many directories are fetched in the background at once.
	maxScouts = 2
	// scoutWindow is how many of a directory's files a scout fetches for a program that is reading.
	scoutWindow = 128
)

// scouts hides the stores' latency from a program that walks a tree. Once it lists a directory that a
// depth-first walk would have come to next, those that follow are fetched while it works. Nothing is recorded
// until it asks for them.
type scouts struct {
	ctx     context.Context
	recall  context.CancelFunc
	places  chan struct{}
	running sync.WaitGroup
}

func newScouts() *scouts {
	s := &scouts{places: make(chan struct{}, maxScouts)}
	s.ctx, s.recall = context.WithCancel(context.Background())
	return s
}

func (s *scouts) stop() {
	s.recall()
	s.running.Wait()
}

// scout is called when a directory has been listed.
func (m *Mount) scout(r request) {
	files := 0
	if m.appetite.reading() {
		files = scoutWindow
	}
	for _, next := range m.nodes.expectAfter(r.node) {
		if !r.node.expected || next.scouted {
			continue
		}
		select {
		case m.scouts.places <- struct{}{}:
			next.scouted = true
			path := m.nodes.path(next)
			m.scouts.running.Go(func() {
				r.fs.Scout(m.scouts.ctx, path, files)
				<-m.scouts.places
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
