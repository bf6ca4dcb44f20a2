package searchclient

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/search"
)

const (
	// longestGap is the most versions, and the most changes, that are followed one by one.
	longestGap = 1 << 16
	// mostFetched bounds the files that are fetched at once, and so their memory.
	mostFetched = 1 << 13
	// recentBytes bounds the content that is kept with recent changes.
	recentBytes = 64 << 20
)

// A change is one path of one commit.
type change struct {
	version uint64
	path    string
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

func (s source) Changed(ctx context.Context, from, to uint64, wanted func(string) bool) ([]search.File, error) {
	changes, err := s.changes(ctx, min(from, to), max(from, to))
	if err != nil {
		return nil, err
	}
	var files []search.File
	var lacking []*change
	var paths []string
	seen := map[string]bool{}
	for _, c := range slices.Backward(changes) {
		if seen[c.path] || !wanted(c.path) {
			continue
		}
		seen[c.path] = true
		if entry := c.entry.Load(); entry != nil && from < to {
			files = append(files, search.File{Path: c.path, Entry: entry})
		} else {
			lacking, paths = append(lacking, c), append(paths, c.path)
		}
	}
	if len(paths) > mostFetched {
		return nil, search.ErrScanAgain
	}
	entries, err := s.Lookup(ctx, to, paths)
	for i, entry := range entries {
		if files = append(files, search.File{Path: paths[i], Entry: entry}); from < to {
			lacking[i].entry.Store(entry)
			s.recent.bytes.Add(int64(len(entry.Content)))
		}
	}
	return files, err
}

// changes returns those after one version and through another, in order.
func (s source) changes(ctx context.Context, after, through uint64) ([]*change, error) {
	if through-after > longestGap {
		return nil, search.ErrScanAgain
	}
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
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return 0, nil, ctx.Err()
	}
	if r.through < after {
		r.after, r.through, r.changes = after, after, nil
		r.bytes.Store(0)
	}
	if r.through < through {
		later, err := s.history(ctx, r.through, through)
		if err != nil {
			return 0, nil, err
		}
		r.changes, r.through = append(r.changes, later...), through
	}
	first, changes = r.after, r.changes[r.past(after):r.past(through)]
	if len(r.changes) > longestGap || len(r.changes) > 0 && r.bytes.Load() > recentBytes {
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
		if len(changes) > longestGap {
			return nil, search.ErrScanAgain
		}
	}
	return changes, nil
}
