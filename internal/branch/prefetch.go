package branch

import (
	"slices"

	"github.com/branchyard/branchyard/internal/pb"
)

// maxAhead bounds the prefetched entries that a branch holds.
const maxAhead = 512

// Prefetch fetches, in one round trip, paths that are likely to be looked up soon. It serves nothing and
// records nothing: each is admitted and recorded if it is asked for, like any other.
func (f FS) Prefetch(paths []string) {
	b := f.Branch
	// Whoever needs one of the entries will meet the error again.
	_ = b.do(nil, "prefetch", "", func() error {
		paths = slices.DeleteFunc(paths, func(path string) bool { return b.ahead[path] != nil || !b.needsLookup(path) })
		if len(paths) == 0 {
			return nil
		}
		found, err := b.snapshot.Lookup(b.ctx, paths, true)
		if b.ahead == nil || len(b.ahead)+len(found) > maxAhead {
			b.ahead = make(map[string]*pb.Entry, len(found))
		}
		for i, entry := range found {
			b.ahead[paths[i]] = entry
		}
		return err
	})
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

// ask asks the snapshot about paths, unless it is one that was prefetched.
func (b *Branch) ask(paths []string) ([]*pb.Entry, error) {
	if entry := b.ahead[paths[0]]; entry != nil && len(paths) == 1 {
		delete(b.ahead, paths[0])
		return []*pb.Entry{entry}, nil
	}
	return b.snapshot.Lookup(b.ctx, paths, true)
}
