package searchclient

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

const (
	// mostChanges bounds those that are listed at once, and those that are kept.
	mostChanges = 1 << 18
	// recentBytes bounds the content that is kept with them.
	recentBytes = 128 << 20
	// fetchedAtOnce bounds the content that one search holds.
	fetchedAtOnce = 512
)

// A change is one path of one commit.
type change struct {
	version uint64
	path    string
	shared  bool // it has been among the recent changes
	// entry is the path as the commit left it, once a search has wanted that.
	entry atomic.Pointer[pb.Entry]
}

// recent lists the latest changes. Every live search has to try each of them, and this way a process fetches them once.
type recent struct {
	turn           chan struct{} // a lock whose waiters can give up
	after, through uint64        // the versions that it covers
	changes        []*change
	bytes          atomic.Int64 // at least those of their content
}

func (s source) Changed(ctx context.Context, from, to uint64, wanted func(string) bool, visit func(search.File) error) error {
	changes, err := s.changes(ctx, min(from, to), max(from, to))
	if err != nil {
		return err
	}
	seen := make(map[string]bool, len(changes))
	var latest []*change
	for _, c := range slices.Backward(changes) {
		if !seen[c.path] && wanted(c.path) {
			if seen[c.path] = true; to < from { // what was kept with it is too new
				c = &change{path: c.path}
			}
			latest = append(latest, c)
		}
	}
	for batch := range slices.Chunk(latest, fetchedAtOnce) {
		files, err := s.fetch(ctx, to, batch)
		for i := 0; err == nil && i < len(files); i++ {
			err = visit(files[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetch returns the files of some changes, each of which is the last to its path by a version.
func (s source) fetch(ctx context.Context, version uint64, changes []*change) ([]search.File, error) {
	files := make([]search.File, 0, len(changes))
	var lacking []*change
	var paths []string
	for _, c := range changes {
		if entry := c.entry.Load(); entry != nil {
			files = append(files, search.File{Path: c.path, Entry: entry})
		} else {
			lacking, paths = append(lacking, c), append(paths, c.path)
		}
	}
	entries, err := s.Lookup(ctx, version, paths)
	for i, entry := range entries {
		files = append(files, search.File{Path: paths[i], Entry: entry})
		if r, c := &s.recent, lacking[i]; c.shared && r.bytes.Load() < 2*recentBytes && c.entry.CompareAndSwap(nil, entry) {
			r.bytes.Add(int64(len(entry.Content)))
		}
	}
	return files, err
}

// changes returns those after one version and through another, in order.
func (s source) changes(ctx context.Context, after, through uint64) ([]*change, error) {
	first, known, err := s.recall(ctx, after, through)
	if err != nil || first <= after {
		return known, err
	}
	earlier, err := s.history(ctx, after, min(first, through))
	return append(earlier, known...), err
}

// recall extends the recent changes to a version, and returns those in a range. They are all that came after first.
func (s source) recall(ctx context.Context, after, through uint64) (first uint64, changes []*change, err error) {
	r := &s.recent
	if err := s.stores.Runtime().Acquire(ctx, r.turn); err != nil {
		return 0, nil, err
	}
	defer func() { <-r.turn }()
	if r.through < after {
		r.after, r.through, r.changes = after, after, nil
		r.bytes.Store(0)
	}
	if r.through < through {
		later, err := s.history(ctx, r.through, through)
		if err != nil {
			return 0, nil, err
		}
		for _, c := range later {
			c.shared = true
		}
		r.changes, r.through = append(r.changes, later...), through
	}
	first, changes = r.after, r.changes[r.past(after):r.past(through)]
	if len(r.changes) > mostChanges || len(r.changes) > 0 && r.bytes.Load() > recentBytes {
		r.forgetHalf()
	}
	return first, changes, nil
}

// past returns the position of the first change after a version.
func (r *recent) past(version uint64) int {
	i, _ := slices.BinarySearchFunc(r.changes, version+1, func(c *change, version uint64) int { return cmp.Compare(c.version, version) })
	return i
}

func (r *recent) forgetHalf() {
	r.after = r.changes[len(r.changes)/2].version
	r.changes = slices.Clone(r.changes[r.past(r.after):])
	var bytes int64
	for _, c := range r.changes {
		bytes += int64(len(c.entry.Load().GetContent()))
	}
	r.bytes.Store(bytes)
}

func (s source) history(ctx context.Context, after, through uint64) (changes []*change, err error) {
	for end, err := range s.stores.At(s.tenant, through).History(ctx, after+1, false) {
		if err != nil {
			return nil, err
		} else if end.Commit.GetChunks() > 0 {
			return nil, search.ErrScanAgain // an import's chunks may be millions of paths
		}
		for _, m := range end.Commit.GetMutations() {
			if m.Op <= pb.Mutation_REMOVE_DIR {
				changes = append(changes, &change{version: end.Head, path: m.Key})
			}
		}
		if len(changes) > mostChanges {
			return nil, search.ErrScanAgain
		}
	}
	return changes, nil
}
