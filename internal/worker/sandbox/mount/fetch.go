package mount

import (
	"sync"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// A program that looks up the files of a directory that it has listed will probably go on, so the next ones are
// fetched from the stores in the same call. Each is recorded only if it is asked for.
const (
	// The wider window is for a program that has kept reading, which also need not wait for fetchAfter.
	fetchWindow, readingWindow = 64, 256
	// fetchAfter is how many of a directory's files are looked up before any are fetched ahead.
	fetchAfter = 2
	// Each directory in which that many were looked up earns this many others a fetch at their first lookup.
	earnedFetches, maxEarnedFetches = 2, 8
)

// needs is what a batch's requests will ask the branch for, or those after them.
type needs struct {
	paths, listings []string
	descents        []descent
}

// awaitEntry postpones a lookup that would wait for the stores.
func (m *Mount) awaitEntry(r request, thread uint32, name, path string) error {
	if m.kernel.batch.finishing || !r.fs.StatWouldAsk(path) {
		return nil
	}
	if !m.nodes.isListedFile(r.node, name) {
		if target := m.guessTarget(thread, path); target != "" {
			m.needs.descents = append(m.needs.descents, descent{path, target})
			return m.kernel.batch.postpone(m.fetch)
		}
	}
	after, window := fetchAfter, fetchWindow
	if m.window.reading() && m.window.granted > minPushes {
		after, window = 0, readingWindow
	}
	m.needs.paths = append(m.needs.paths, path)
	if len(m.needs.paths) < readingWindow {
		for _, next := range m.nodes.following(r.node, name, after, window) {
			m.needs.paths = append(m.needs.paths, keys.Child(r.path, next))
		}
	}
	return m.kernel.batch.postpone(m.fetch)
}

// awaitListing does the same for a listing.
func (m *Mount) awaitListing(r request) error {
	if m.kernel.batch.finishing || !r.fs.ListWouldAsk(r.path) {
		return nil
	}
	m.needs.listings = append(m.needs.listings, r.path)
	return m.kernel.batch.postpone(m.fetch)
}

// fetch takes the time of one round trip. A lone need is left to its request.
func (m *Mount) fetch() {
	paths, listings, descents := m.needs.paths, m.needs.listings, m.needs.descents
	if m.needs = (needs{}); len(paths)+len(listings)+len(descents) < 2 {
		for _, d := range descents {
			m.fs.PrefetchDescent(d.dir, d.target)
		}
		return
	}
	var all sync.WaitGroup
	for _, dir := range listings {
		all.Go(func() { m.fs.PrefetchDir(m.dirsAhead.ctx, dir, 0) })
	}
	for _, d := range descents {
		all.Go(func() { m.fs.PrefetchDescent(d.dir, d.target) })
	}
	m.fs.Prefetch(paths)
	all.Wait()
}

func (t *tree) isListedFile(dir *node, name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := dir.children[name]
	return n != nil && n.kind == agent.ModeFile
}

// following returns the names after a listed one, unless it is too early or they were returned before.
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
	n.fetched = true
	var names []string
	rest := dir.listingAfter(n.id)
	for _, entry := range rest[:min(len(rest), window)] {
		if next := dir.children[entry.Name]; next != nil && !next.fetched {
			next.fetched, names = true, append(names, entry.Name)
		}
	}
	return names
}
