package branch

import (
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var someDirectory = &pb.Entry{Kind: pb.Entry_DIRECTORY}

// vouched is a path that the stores lately knew to be unchanged since the branch's version. It exists, so the
// directories above it still do too.
type vouched struct {
	path string
	at   time.Time
}

// PrefetchDescent is Prefetch for each path from dir down to target, which is at or below it. It asks only about the
// target, since whatever is above something that exists is a directory.
func (f FS) PrefetchDescent(dir, target string) {
	b := f.Branch
	version, snapshot, asks, aged := func() (uint64, Snapshot, bool, bool) {
		b.mu.Lock()
		defer b.mu.Unlock()
		if !b.wouldAsk(target) {
			target = dir
		}
		return b.version, b.snapshot, b.wouldAsk(target), b.shouldAdvance()
	}()
	if !asks {
		return
	}
	paths := []string{target}
	var found []*pb.Entry
	var err error // whoever needs one of the entries will meet it again
	if aged {
		found, err = snapshot.Current(b.ctx, pb.Space_PATHS, paths)
	} else {
		found, err = snapshot.Lookup(b.ctx, paths, true)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil || len(found) == 0 || b.version != version {
		return
	}
	if found[0].Kind != pb.Entry_MISSING {
		for above := keys.Parent(target); len(above) >= len(dir); above = keys.Parent(above) {
			paths, found = append(paths, above), append(found, someDirectory)
		}
		if aged {
			b.vouched = vouched{target, b.world.Now()}
		}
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
