package branch

import "github.com/branchyard/branchyard/internal/workspace/keys"

// overlay is the table of the paths that a branch has read or changed. It covers the view.
type overlay struct {
	paths   map[string]*entry
	entries []*entry // in order of first use, so that effects do not depend on map order
	spare   []entry  // allocated ahead
	// released is how many of the first entries have let their content go.
	released int
}

func newOverlay() overlay {
	return overlay{paths: make(map[string]*entry, entryBatch), entries: make([]*entry, 0, entryBatch)}
}

// addEntry adds an empty entry for a path that has none.
func (o *overlay) addEntry(path string) *entry {
	if len(o.spare) == 0 {
		o.spare = make([]entry, entryBatch)
	}
	e := &o.spare[0]
	o.spare = o.spare[1:]
	e.path = path
	if path == "" {
		e.base = rootDir
	}
	o.paths[path], o.entries = e, append(o.entries, e)
	return e
}

// needsLookup reports whether only the snapshot can say what is at a path.
func (o *overlay) needsLookup(path string) bool {
	if e := o.paths[path]; path == "" || (e != nil && e.known()) {
		return false
	}
	return !o.paths[keys.Parent(path)].bare()
}
