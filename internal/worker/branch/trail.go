package branch

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An attempt that follows a lost one mostly comes to the same paths, in the same order. It also holds them, so each round
// trip that it makes keeps others waiting. While it stays on the earlier one's trail, it fetches what comes next in bulk.

const (
	// A stretch of fewer than shortestTrail paths is not worth a call of its own.
	shortestTrail, longestFetch = 16, 256
	trailPaths                  = 1 << 16
	// trailWait bounds a fetch, since the attempt may never need the file whose stores are away.
	trailWait = time.Second
)

// A Trail has, for paths that a run's attempts have looked up, those that came next with no pause between.
type Trail map[string][]string

// Trail returns an earlier attempt's with the branch's own laid over it, for the next attempt's Guard.
func (b *Branch) Trail(earlier Trail) Trail {
	b.mu.Lock()
	defer b.mu.Unlock()
	trail, from := Trail{}, 0
	maps.Copy(trail, earlier)
	for _, to := range append(slices.Clone(b.pauses.after), len(b.entries)) {
		var stretch []string
		for _, e := range b.entries[from:to] {
			if (e.reliance != unread || e.dirRead) && len(trail)+len(stretch) < trailPaths {
				stretch = append(stretch, e.path)
			}
		}
		if from = to; len(stretch) > shortestTrail {
			for i, path := range stretch[:len(stretch)-1] {
				trail[path] = stretch[i+1:]
			}
		}
	}
	return trail
}

// followTrail is called once a path has been served. Like Prefetch, it records nothing. It fetches about twice as much as the
// attempt has used since the last time, since one that strays, or whose snapshot moves, has no use for the rest.
func (b *Branch) followTrail(path string) error {
	g := &b.guard
	rest := g.Trail[path]
	if rest == nil {
		return nil
	}
	if g.followed++; !b.wouldAsk(rest[0]) {
		return nil
	}
	rest, g.followed = rest[:min(len(rest), 2*g.followed+shortestTrail, longestFetch)], 0
	paths := slices.DeleteFunc(slices.Clone(rest), func(path string) bool { return !b.wouldAsk(path) })
	found, err := load(b, func(s Snapshot) ([]*pb.Entry, error) {
		ctx, cancel := context.WithTimeout(b.ctx, trailWait)
		defer cancel()
		found, _ := s.Lookup(ctx, paths, true) // whoever needs one of the entries will meet an error again
		return found, nil
	})
	switch {
	case err != nil:
	case len(found) == len(paths):
		b.keepAhead(paths, found)
	default:
		g.Trail = nil
	}
	return err
}
