package branch

import (
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Directories are not committed, so a refresh can move past a change to one and keep the files that the branch has put
// in it or taken from it. A repair cannot: reading the directory again would not show the agent what happened.

// vouchedForBy returns the entries that were never read because a stale one implied enough about them.
func (r *rebase) vouchedForBy(e *entry, c *change) (others []*entry) {
	switch kind := c.after.stored.Kind; {
	case !r.refreshing:
	case e.bare() && kind == pb.Entry_DIRECTORY: // nothing lay under it
		for _, name := range slices.Sorted(maps.Keys(e.children)) {
			others = append(others, e.children[name])
		}
	case e.dir && kind == pb.Entry_MISSING && keys.Parent(e.path) != "": // no file lay above it
		others = append(others, r.paths[keys.Parent(e.path)])
	}
	return others
}

// keepsPlace reports whether what the branch did at and under a stale path still stands: no file was there, and none
// is.
func (r *rebase) keepsPlace(e *entry, c *change) bool {
	kind := c.after.stored.Kind
	if !r.refreshing || e.wasFile() || kind == pb.Entry_FILE {
		return false
	}
	if e.file != nil {
		return kind == pb.Entry_MISSING
	}
	return e.changed || len(e.children) > 0
}

// movePlace takes note of a directory that may have appeared or vanished under the branch's changes.
func (r *rebase) movePlace(e *entry, c *change) error {
	if e.base == nil { // the branch needs only that no file is there
		r.rely(e, strict)
		return nil
	}
	old := *e
	r.learn(e.path, c.after.stored, strict)
	r.notice(e.path)
	if old.base.Kind == e.base.Kind {
		return nil
	}
	r.owe(e.name(), c.at).onRefresh(r.rereadPath(e, &old, c))
	return r.restoreDirs(e.path, c.at)
}

// makeWay undoes whatever the branch did to directories that would hide the committed state of a path.
func (r *rebase) makeWay(e *entry, changedAt uint64) error {
	if !r.refreshing && (e.dir || len(e.children) > 0) {
		return ErrCannotRepair
	}
	for _, name := range slices.Sorted(maps.Keys(e.children)) {
		if child := e.children[name]; child.changed && child.exists() {
			r.dependents = append(r.dependents, dependent{child, changedAt})
		}
	}
	return r.restoreDirs(keys.Parent(e.path), changedAt)
}

// removedDirs returns the directories at and above a path that the branch has removed, or replaced with a file.
func (b *Branch) removedDirs(dir string) (removed []*entry) {
	for ; dir != ""; dir = keys.Parent(dir) {
		if e := b.paths[dir]; e != nil && e.changed && !e.dir {
			removed = append(removed, e)
		}
	}
	return removed
}

// restoreDirs brings back the directories at and above a path. The files that the branch removed from them stay
// removed.
func (r *rebase) restoreDirs(dir string, changedAt uint64) error {
	for _, e := range r.removedDirs(dir) {
		switch {
		case !r.refreshing:
			return ErrCannotRepair
		case e.file != nil:
			r.dependents = append(r.dependents, dependent{e, changedAt})
		case !e.wasFile():
			e.changed = false
			r.notice(e.path)
		}
	}
	return nil
}
