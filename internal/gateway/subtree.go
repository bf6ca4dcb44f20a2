package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/pb"
)

// The log of a directory
//
// Scanning the history costs as much as everyone's commits, however few were in the directory. But every name
// in the stores, even a removed one, says which version last changed it. The newest of those under a directory
// is its newest commit, and looking those names up just before that gives the next. That costs as much as the
// directory's size, so it is for small ones. A large directory is in many commits, and the scan soon finds them.
const smallTreeNames, smallTreeDirs = 10_000, 256

// A lastChange is what a path held after the newest change to it that the log has not reached.
type lastChange struct {
	path  string
	entry *pb.Entry
}

func byVersion(a, b lastChange) int { return cmp.Compare(a.entry.Version, b.entry.Version) }

// smallTree returns every path that has been at or under top, oldest change first, or nil if they are too many.
func smallTree(ctx context.Context, v view, top string) ([]lastChange, error) {
	found, err := v.Lookup(ctx, []string{top}, false)
	if err != nil {
		return nil, err
	}
	newest, dirs := map[string]*pb.Entry{top: found[0]}, []string{top}
	for i := 0; i < len(dirs); i++ {
		for entry, err := range v.EntriesEver(ctx, dirs[i]) {
			if err != nil || len(newest) > smallTreeNames || len(dirs) > smallTreeDirs {
				return nil, err
			}
			path := keys.Child(dirs[i], entry.Name)
			if entry.Kind == pb.Entry_DIRECTORY || entry.Mode == syscall.S_IFDIR {
				dirs = append(dirs, path)
			}
			// A name that has been both a file and a directory comes twice.
			if other := newest[path]; other == nil || other.Kind == pb.Entry_MISSING && (entry.Kind != pb.Entry_MISSING || entry.Version > other.Version) {
				newest[path] = entry
			}
		}
	}
	tree := make([]lastChange, 0, len(newest))
	for path, entry := range newest {
		tree = append(tree, lastChange{path, entry})
	}
	slices.SortFunc(tree, byVersion)
	return tree, nil
}

func (g *gateway) logSmallTree(ctx context.Context, v view, tree []lastChange, page *commitPage) error {
	for version := tree[len(tree)-1].entry.Version; version > 0; version = tree[len(tree)-1].entry.Version {
		if page.full() {
			page.Next = version
			return nil
		}
		first, _ := slices.BinarySearchFunc(tree, tree[len(tree)-1], byVersion)
		changes, err := g.stepBack(ctx, v, version, tree[first:])
		if err != nil {
			return err
		}
		if len(changes) > 0 {
			end, err := g.stores.At(v.Tenant, version).Commit(ctx)
			if err != nil {
				return err
			}
			page.add(publicCommit(v.caller, end, changes))
		}
		slices.SortFunc(tree, byVersion)
	}
	return nil
}

// stepBack returns what a version did to some paths, and takes each back to its change before that.
func (g *gateway) stepBack(ctx context.Context, v view, version uint64, changed []lastChange) (changes []*api.Change, err error) {
	slices.SortFunc(changed, func(a, b lastChange) int { return strings.Compare(a.path, b.path) })
	paths := make([]string, len(changed))
	for i := range changed {
		paths[i] = changed[i].path
	}
	before, err := g.stores.At(v.Tenant, version-1).Lookup(ctx, paths, false)
	if err != nil {
		return nil, err
	}
	for i, path := range paths {
		after := changed[i].entry
		change := &api.Change{Key: api.QuotePath(path)}
		switch was, is := before[i].Kind == pb.Entry_FILE, after.Kind == pb.Entry_FILE; {
		case is && after.Edits > 0:
			change.Kind = "merge"
		case is && was:
			change.Kind, change.Mode = "modify", after.Mode
		case is:
			change.Kind, change.Mode = "add", after.Mode
		case was:
			change.Kind = "delete"
		}
		if changed[i].entry = before[i]; change.Kind != "" && v.caller.rules.CanRead(path) {
			changes = append(changes, change)
		}
	}
	return changes, nil
}
