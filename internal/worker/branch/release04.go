package branch

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Release 0.4 knows of no dropped write in kept changes, and of none that a snapshot shows. This file says the same
// work in its terms.

// Unshow loads a saved branch into a new one, and saves it again with the dropped writes that it showed handed back.
func (b *Branch) Unshow(saved *pb.SavedBranch, afford func(bytes int64) error) (*pb.SavedBranch, error) {
	if err := b.Load(saved); err != nil {
		return nil, err
	}
	if err := b.changeDebts(b.showsDropped, b.dropShown); err != nil {
		return nil, err
	}
	return b.Save([]string{""}, afford)
}

// OnOneFork returns kept changes and their dropped writes as changes to the oldest of their forks. It returns nil if
// that would alter what any of them means: if one has no content, or was made to something that differs at that fork.
func OnOneFork(ctx context.Context, kept *pb.Kept, at func(version uint64) Snapshot) (*pb.Kept, error) {
	all := &pb.Kept{Fork: kept.Fork, OwnMailboxes: kept.OwnMailboxes, Family: kept.Family, Mutations: slices.Clone(kept.Mutations)}
	byFork, written := map[uint64][]*pb.Mutation{kept.Fork: slices.Clone(kept.Mutations)}, writtenNames(kept.Mutations)
	for _, d := range kept.Dropped {
		lacksContent := slices.ContainsFunc(d.Changes, func(m *pb.Mutation) bool { return !m.HasContent() })
		if d.Fork == 0 || len(d.Changes) == 0 || lacksContent || written[d.Name] {
			return nil, nil
		}
		all.Fork, all.Mutations = min(all.Fork, d.Fork), append(all.Mutations, d.Changes...)
		byFork[d.Fork] = append(byFork[d.Fork], d.Changes...)
	}
	for _, fork := range slices.Sorted(maps.Keys(byFork))[1:] {
		if same, err := startAlike(ctx, at(all.Fork), at(fork), byFork[fork]); !same {
			return nil, err
		}
	}
	return all, nil
}

// startAlike reports whether two snapshots agree on every file and context key that some mutations change.
func startAlike(ctx context.Context, one, other Snapshot, mutations []*pb.Mutation) (bool, error) {
	var paths []string
	for _, m := range mutations {
		if m.Op <= pb.Mutation_DELETE_FILE {
			paths = append(paths, m.Key)
		} else if kindOf(m) == contextKind {
			value, found, errOne := one.ContextGet(ctx, m.Key)
			otherValue, otherFound, errOther := other.ContextGet(ctx, m.Key)
			if err := cmp.Or(errOne, errOther); err != nil || found != otherFound || !bytes.Equal(value, otherValue) {
				return false, err
			}
		}
	}
	const lookupGroup = 256
	sameFile := func(a, b *pb.Entry) bool {
		return a.Kind == b.Kind && (a.Kind != pb.Entry_FILE || a.Version == b.Version)
	}
	for group := range slices.Chunk(paths, lookupGroup) {
		entries, errOne := one.Lookup(ctx, group, false)
		otherEntries, errOther := other.Lookup(ctx, group, false)
		if err := cmp.Or(errOne, errOther); err != nil || !slices.EqualFunc(entries, otherEntries, sameFile) {
			return false, err
		}
	}
	return true, nil
}
