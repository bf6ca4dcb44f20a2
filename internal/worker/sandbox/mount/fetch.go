package mount

import (
	"sync"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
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
	// maxPagesAhead is the most of a large file that is fetched before it is read.
	maxPagesAhead = 7
)

// needs is what a batch's requests will ask the branch for, or those after them.
type needs struct {
	paths, listings []string
	descents        []descent
	ranges          []fileRange
}

// A fileRange is what a read needs of a file, and how much to fetch beyond it.
type fileRange struct {
	node          *node
	path          string
	offset, ahead int64
	length        int
}

// awaitEntry postpones a lookup that would wait for the stores.
func (m *Mount) awaitEntry(r request, thread uint32, name, path string) error {
	if !m.kernel.batches.mayPostpone() || !r.fs.StatWouldAsk(path) {
		return nil
	}
	needs := m.kernel.batches.postpone(m)
	if !m.nodes.isListedFile(r.node, name) && !hasExtension(name) {
		if target := m.guessTarget(thread, path); target != "" {
			needs.descents = append(needs.descents, descent{path, target})
			return errPostponed
		}
	}
	after, window := fetchAfter, fetchWindow
	if m.window.reading() && m.window.granted > minPushes {
		after, window = 0, readingWindow
	}
	needs.paths = append(needs.paths, path)
	if len(needs.paths) < readingWindow {
		for _, next := range m.nodes.following(r.node, name, after, window) {
			needs.paths = append(needs.paths, keys.Child(r.path, next))
		}
	}
	return errPostponed
}

// awaitListing does the same for a listing.
func (m *Mount) awaitListing(r request) error {
	if !m.kernel.batches.mayPostpone() || !r.fs.ListWouldAsk(r.path) {
		return nil
	}
	needs := m.kernel.batches.postpone(m)
	needs.listings = append(needs.listings, r.path)
	return errPostponed
}

// awaitRange does the same for a read. The more that has been read in order, the more is fetched ahead.
func (m *Mount) awaitRange(r request, offset int64, length int) error {
	if !m.kernel.batches.finishing {
		if offset != r.node.readEnd {
			r.node.readStart = offset
		}
		r.node.readEnd = offset + int64(length)
	}
	if r.removed || !m.kernel.batches.mayPostpone() || !r.fs.ReadWouldAsk(r.path, offset, length) {
		return nil
	}
	ahead := min(offset-r.node.readStart, maxPagesAhead*storeapi.PageSize)
	needs := m.kernel.batches.postpone(m)
	needs.ranges = append(needs.ranges, fileRange{r.node, r.path, offset, ahead, length})
	return errPostponed
}

// fetch takes the time of one round trip.
func (m *Mount) fetch(needs needs) {
	var calls []func()
	if len(needs.paths) == 1 {
		needs.descents = append(needs.descents, descent{needs.paths[0], needs.paths[0]})
	} else if len(needs.paths) > 1 {
		calls = append(calls, func() { m.fs.Prefetch(needs.paths) })
	}
	for _, dir := range needs.listings {
		calls = append(calls, func() { m.fs.PrefetchDir(m.dirsAhead.ctx, dir, 0) })
	}
	for _, d := range needs.descents {
		calls = append(calls, func() { m.fs.PrefetchDescent(d.dir, d.target) })
	}
	for _, wanted := range needs.ranges {
		calls = append(calls, func() { m.fetchRange(wanted) })
	}
	var others sync.WaitGroup
	for _, call := range calls[1:] {
		others.Go(func() { m.guard(call) })
	}
	m.guard(calls[0])
	others.Wait()
}

func (m *Mount) fetchRange(wanted fileRange) {
	wanted.node.fetching.Lock()
	defer wanted.node.fetching.Unlock()
	if !m.fs.ReadWouldAsk(wanted.path, wanted.offset, wanted.length) {
		return
	}
	var others sync.WaitGroup
	for ahead := int64(storeapi.PageSize); ahead <= wanted.ahead; ahead += storeapi.PageSize {
		fetchPage := func() { m.fs.PrefetchRange(wanted.path, wanted.offset+ahead, 1) }
		others.Go(func() { m.guard(fetchPage) })
	}
	m.fs.PrefetchRange(wanted.path, wanted.offset, wanted.length)
	others.Wait()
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
