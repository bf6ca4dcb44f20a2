package branch

import (
	"context"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// These bound what a branch holds unasked: prefetched entries and listings, and those of them that have entries too.
const maxAhead, maxPrefetchedDirs, maxDirsWithEntries = 512, 32, 6

// Prefetch fetches, in one round trip, paths that are likely to be looked up soon. It serves nothing and
// records nothing: each is admitted and recorded if it is asked for, like any other. The branch goes on meanwhile.
func (f FS) Prefetch(paths []string) {
	b := f.Branch
	paths, version, snapshot := b.toFetch(paths)
	if len(paths) == 0 {
		return
	}
	found, err := snapshot.Lookup(b.ctx, paths, true) // whoever needs one of the entries will meet an error again
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil && b.version == version {
		b.keepAhead(paths, found)
	}
}

// toFetch returns those of paths that are not at hand, in their order, and where to look them up.
func (b *Branch) toFetch(paths []string) (lacking []string, version uint64, snapshot Snapshot) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(paths, func(path string) bool { return !b.wouldAsk(path) }), b.version, b.snapshot
}

// StatWouldAsk reports whether a Stat would wait for the stores.
func (f FS) StatWouldAsk(path string) bool {
	f.Branch.mu.Lock()
	defer f.Branch.mu.Unlock()
	return f.Branch.wouldAsk(path)
}

func (b *Branch) wouldAsk(path string) bool {
	return b.isUnmet(path) && b.snapshot.Cached(path, b.shouldAdvance()) == nil
}

// isUnmet reports whether the branch would have to turn to its snapshot for a path.
func (b *Branch) isUnmet(path string) bool {
	return b.failure == nil && b.needsLookup(path) && b.atHand(path) == nil && b.checkPath(path) == nil
}

// ListWouldAsk reports whether a List would wait for the stores.
func (f FS) ListWouldAsk(dir string) bool {
	b := f.Branch
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.paths[dir]
	if b.failure != nil || e != nil && (e.namesRead || e.bare()) || b.findPrefetchedDir(dir) >= 0 {
		return false
	}
	_, cached := b.snapshot.CachedList(dir)
	return !cached
}

// atHand returns what the snapshot would say of a path, if that takes no round trip. It records nothing.
func (b *Branch) atHand(path string) *pb.Entry {
	if found := b.ahead[path]; found != nil {
		return found
	}
	// A file may have changed since an older listing, which is a read only of its name.
	dir := b.paths[keys.Parent(path)]
	if dir == nil || !dir.namesRead || dir.listedAt != b.version {
		return nil
	}
	at, listed := slices.BinarySearchFunc(dir.listing, baseName(path), func(e *pb.Entry, name string) int { return strings.Compare(e.Name, name) })
	if !listed {
		return missing
	}
	return b.snapshot.Listed(path, dir.listing[at])
}

// prefetchedDir is a directory that was fetched at the branch's version, and not yet served.
type prefetchedDir struct {
	dir     string
	listing []*pb.Entry
	paths   []string
	found   []*pb.Entry
}

// PrefetchDir is Prefetch for a directory's listing, and up to this many of its first entries. It also gives up when ctx ends.
func (f FS) PrefetchDir(ctx context.Context, dir string, entries int) {
	b := f.Branch
	b.mu.Lock()
	version, snapshot := b.version, b.snapshot
	b.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(b.ctx, cancel)()
	listing, err := snapshot.List(ctx, dir, false)
	result := prefetchedDir{dir: dir, listing: listing}
	for _, entry := range listing[:min(len(listing), entries)] {
		if path := keys.Child(dir, entry.Name); snapshot.Listed(path, entry) == nil {
			result.paths = append(result.paths, path)
		}
	}
	if err == nil && len(result.paths) > 0 {
		result.found, err = snapshot.Lookup(ctx, result.paths, true)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil || b.version != version {
		return
	}
	b.dirsAhead = append(slices.Delete(b.dirsAhead, 0, max(0, len(b.dirsAhead)+1-maxPrefetchedDirs)), result)
	if old := len(b.dirsAhead) - 1 - maxDirsWithEntries; old >= 0 {
		b.dirsAhead[old].paths, b.dirsAhead[old].found = nil, nil
	}
}

// askNames asks the snapshot for a listing, unless it was prefetched.
func (b *Branch) askNames(dir string) ([]*pb.Entry, error) {
	at := b.findPrefetchedDir(dir)
	if at < 0 {
		if listing, cached := b.snapshot.CachedList(dir); cached {
			return listing, nil
		}
		return load(b, func(s Snapshot) ([]*pb.Entry, error) { return s.List(b.ctx, dir, false) })
	}
	result := b.dirsAhead[at]
	b.dirsAhead = slices.Delete(b.dirsAhead, at, at+1)
	b.keepAhead(result.paths, result.found)
	return result.listing, nil
}

// takeHanded treats the entries that came with the attempt's start as prefetched.
func (b *Branch) takeHanded() {
	for _, entry := range b.guard.Handed {
		if b.ahead == nil {
			b.ahead = map[string]*pb.Entry{}
		}
		b.ahead[entry.Name] = entry
	}
}

// ask asks the snapshot about paths, unless it is one that is at hand.
func (b *Branch) ask(paths []string) ([]*pb.Entry, error) {
	if len(paths) == 1 {
		if entry := b.atHand(paths[0]); entry != nil {
			delete(b.ahead, paths[0])
			return []*pb.Entry{entry}, nil
		}
	}
	if found := b.cached(paths, false); found != nil {
		return found, nil
	}
	return load(b, func(s Snapshot) ([]*pb.Entry, error) { return s.Lookup(b.ctx, paths, true) })
}

// ReadWouldAsk reports whether a ReadAt of a file that has been looked up would wait for the stores.
func (f FS) ReadWouldAsk(path string, offset int64, length int) bool {
	_, lacking := f.Branch.lacksRange(path, offset, length)
	return lacking
}

// PrefetchRange brings part of such a file into the worker's cache.
func (f FS) PrefetchRange(path string, offset int64, length int) {
	if o, lacking := f.Branch.lacksRange(path, offset, length); lacking {
		// Whoever needs the bytes will meet an error again.
		_, _ = o.snapshot.ReadRange(f.Branch.ctx, o.path, o.stored, offset, length)
	}
}

func (b *Branch) lacksRange(path string, offset int64, length int) (o origin, lacking bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch e := b.paths[path]; {
	case b.failure != nil || e == nil || !e.isFile():
	case e.file == nil:
		o = b.originOf(e)
	case e.file.draft == nil:
		o = e.file.origin
	}
	inStores := o.stored.GetVersion() != 0 && !o.stored.HasContent // a check's files may come from another branch
	return o, inStores && offset < o.size() && !b.snapshot.HasRange(o.stored, offset, length)
}
