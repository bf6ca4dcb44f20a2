package branch

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var someDirectory = &pb.Entry{Kind: pb.Entry_DIRECTORY}

// vouched is a path that the stores lately knew to be unchanged since the branch's version, as were those above it.
type vouched struct {
	path string
	at   time.Time
}

// PrefetchDescent is Prefetch for each path from dir down to target, which is at or below it. Whatever is above
// something that exists is a directory, so it asks about those only if the target is missing, and then all at once.
func (f FS) PrefetchDescent(dir, target string) {
	b := f.Branch
	version, snapshot, asks, aged := func() (uint64, Snapshot, bool, bool) {
		b.mu.Lock()
		defer b.mu.Unlock()
		if !b.isUnmet(target) {
			target = dir
		}
		return b.version, b.snapshot, b.isUnmet(target), b.shouldAdvance()
	}()
	if !asks {
		return
	}
	// It returns nothing after an error, which whoever needs one of the entries will meet again.
	lookup := func(paths []string) (found []*pb.Entry) {
		switch found = cachedIn(snapshot, paths, aged); {
		case found != nil:
		case aged:
			found, _ = snapshot.Current(b.ctx, pb.Space_PATHS, paths)
		default:
			found, _ = snapshot.Lookup(b.ctx, paths, true)
		}
		return found
	}
	paths := []string{target}
	for above := keys.Parent(target); len(above) >= len(dir); above = keys.Parent(above) {
		paths = append(paths, above)
	}
	found := lookup(paths[:1])
	switch {
	case len(found) == 0:
		return
	case found[0].Kind != pb.Entry_MISSING:
		found = append(found, slices.Repeat([]*pb.Entry{someDirectory}, len(paths)-1)...)
	case len(paths) > 1:
		found = append(found, lookup(paths[1:])...)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.version != version {
		return
	}
	if aged && len(found) == len(paths) {
		b.vouched = vouched{target, b.world.Now()}
	}
	b.keepAhead(paths, found)
}

// isVouchedFor reports whether a prefetched path needs no check before it is served.
func (b *Branch) isVouchedFor(space pb.Space, names []string) bool {
	if space != pb.Space_PATHS || len(names) != 1 || b.vouched.path == "" || b.ahead[names[0]] == nil {
		return false
	}
	above := b.vouched.path
	for len(above) > len(names[0]) {
		above = keys.Parent(above)
	}
	return above == names[0] && b.world.Now().Sub(b.vouched.at) <= freshFor
}
