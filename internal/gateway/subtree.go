package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The log of a directory
//
// There are two ways to find it. Scanning the history costs as much as everyone's commits, however few were in the
// directory. But every name in the stores, even a removed one, says which version last changed it. The newest of
// those under a directory is its newest commit, and looking those names up just before that gives the next. That
// costs as much as the directory's size, however old its commits are.
//
// Which is cheaper is not known beforehand, so they race, and a page costs at most twice what the better would.
// The names get a head start, within which a small directory is done.
const (
	headStartNames, headStartDirs = 10_000, 256
	// keptNames is how many of the most recently changed names are followed back. It is more than one commit lists.
	keptNames = 2 * maxChanges
)

func (g *gateway) logDirectory(ctx context.Context, v view, dir string, empty *commitPage) (*commitPage, error) {
	type result struct {
		page *commitPage
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, 2)
	start := func(fill func(*commitPage) error) {
		go func() {
			page := &commitPage{request: empty.request, deadline: empty.deadline, short: empty.short}
			err := fill(page)
			results <- result{page, err}
		}()
	}
	names := &recentNames{keep: keptNames, onLarge: sync.OnceFunc(func() {
		start(func(page *commitPage) error { return g.logByScan(ctx, v, dir, page) })
	})}
	if empty.request.Tenant != "" { // the scan then looks only at that tenant's commits
		names.onLarge()
	}
	start(func(page *commitPage) error {
		if err := names.gather(ctx, v, dir); err != nil {
			return err
		}
		return g.logByNames(ctx, v, dir, names, page)
	})
	first := <-results
	return first.page, first.err
}

// A lastChange is what a path held after the newest change to it that the log has not reached.
type lastChange struct {
	path  string
	entry *pb.Entry
}

func newestFirst(a, b lastChange) int { return cmp.Compare(b.entry.Version, a.entry.Version) }

// recentNames holds the files under a directory, removed ones too, that changed last.
type recentNames struct {
	keep int
	// onLarge is called once the head start is used up.
	onLarge func()

	mutex       sync.Mutex
	names, dirs int
	files       []lastChange
	// floor is the newest version of any file that was left out.
	floor uint64
}

func (r *recentNames) gather(ctx context.Context, v view, top string) error {
	found, err := v.Lookup(ctx, []string{top}, false)
	if err != nil {
		return err
	}
	r.add(v, top, found[0], false)
	return walkDirs(ctx, top, func(ctx context.Context, dir string, descend func(string) error) error {
		for entry, err := range v.EntriesEver(ctx, dir) {
			if err != nil {
				return err
			} else if entry.StandsForRemoved {
				continue
			}
			path, isDir := keys.Child(dir, entry.Name), entry.Kind == pb.Entry_DIRECTORY || entry.Mode == syscall.S_IFDIR
			if r.add(v, path, entry, isDir); isDir && v.caller.rules.CanSee(path) {
				if err := descend(path); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// add takes a name. One that has been both a file and a directory comes once as each.
func (r *recentNames) add(v view, path string, entry *pb.Entry, isDir bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.names++; isDir {
		r.dirs++
	} else if entry.Version > r.floor && v.caller.rules.CanRead(path) {
		r.files = append(r.files, lastChange{path, entry})
	}
	if len(r.files) == 2*r.keep {
		slices.SortFunc(r.files, newestFirst)
		r.files, r.floor = r.files[:r.keep], max(r.floor, r.files[r.keep].entry.Version)
	}
	if r.names > headStartNames || r.dirs > headStartDirs {
		r.onLarge()
	}
}

// newest returns the files that the newest version not yet logged has changed, and that version, or else zero.
func (r *recentNames) newest() ([]lastChange, uint64) {
	if len(r.files) == 0 {
		return nil, 0
	}
	slices.SortFunc(r.files, newestFirst)
	version, count := r.files[0].entry.Version, 0
	for count < len(r.files) && r.files[count].entry.Version == version {
		count++
	}
	return r.files[:count], version
}

func (g *gateway) logByNames(ctx context.Context, v view, dir string, names *recentNames, page *commitPage) error {
	for {
		changed, version := names.newest()
		// At the floor only some of a version's changes are known. That will do if they are more than a commit lists.
		partial := version == names.floor
		if version == 0 || page.full() || version < names.floor {
			page.Next = max(version, names.floor)
			return nil
		}
		changes, err := g.stepBack(ctx, v, version, changed)
		if errors.Is(err, storeclient.ErrCollected) { // the oldest commit that is kept has no version before it
			return g.logOldest(ctx, v, version, dir, page)
		}
		if err != nil {
			return err
		}
		if partial && len(changes) <= maxChanges && version < v.Version {
			page.Next = version
			return nil
		}
		if len(changes) > 0 {
			end, err := g.stores.At(v.Tenant, version).Commit(ctx)
			if err != nil {
				return err
			}
			if page.wants(end) {
				page.add(publicCommit(v.caller, end, changes))
			}
		}
		if partial {
			page.Next = version - 1
			return nil
		}
	}
}

// logOldest adds a commit from its own record.
func (g *gateway) logOldest(ctx context.Context, v view, version uint64, dir string, page *commitPage) error {
	end, err := g.stores.At(v.Tenant, version).Commit(ctx)
	if err != nil {
		return err
	}
	commit, err := g.describe(ctx, v.caller, end, dir, false)
	if err == nil && len(commit.Changes) > 0 && page.wants(end) {
		page.add(commit)
	}
	return err
}

// stepBack returns what a version did to some paths, and takes each back to its change before that.
func (g *gateway) stepBack(ctx context.Context, v view, version uint64, changed []lastChange) (changes []*api.Change, err error) {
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
		if changed[i].entry = before[i]; change.Kind != "" {
			changes = append(changes, change)
		}
	}
	slices.SortFunc(changes, byKey)
	return changes, nil
}
