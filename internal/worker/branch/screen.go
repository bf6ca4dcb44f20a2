package branch

import (
	"context"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Screen spares a refresh its call to the judge. It returns the head, if it knows of no change to the served keys.
// It may be wrong, so a snapshot never advances on its word.
type Screen func(ctx context.Context, since uint64, served []keys.Key) (head uint64, unchanged bool)

// passes reports whether a screen finds nothing stale. The branch then stays where it is, and gives the same answers
// as one at the head: it serves no new key without learning that the key is unchanged, or else advancing.
func (b *Branch) passes(screen Screen) bool {
	if screen == nil || b.guard.Judge == nil {
		return false
	}
	head, unchanged := screen(b.ctx, b.version, b.servedKeys())
	if unchanged && head > b.version {
		b.snapshot = behind{b.world.At(b.version), b.version, b.world.At(head)}
		b.guard.checked, b.vouched = time.Time{}, vouched{}
	}
	return unchanged
}

// behind is a snapshot that knows of a later version, which a store that lags may not have reached.
type behind struct {
	Snapshot
	version uint64
	head    Snapshot
}

func (s behind) Current(ctx context.Context, space pb.Space, names []string) ([]*pb.Entry, error) {
	found, err := s.head.Current(ctx, space, names)
	switch {
	case slices.ContainsFunc(found, func(e *pb.Entry) bool { return e.Version > s.version }):
		return nil, err
	case slices.ContainsFunc(found, func(e *pb.Entry) bool { return e.Version == 0 || e.Kind == pb.Entry_DIRECTORY }):
		return s.Snapshot.Current(ctx, space, names) // it does not show when it last changed
	}
	return found, err
}

func (s behind) Cached(path string, onlyCurrent bool) *pb.Entry {
	found := s.Snapshot.Cached(path, onlyCurrent)
	if onlyCurrent && s.head.Cached(path, true) != found {
		return nil
	}
	return found
}
