package exported

import (
	"errors"
	"iter"
	"maps"
	"path"
	"path/filepath"
	"slices"

	"github.com/branchyard/branchyard/api"
)

// A Folder is one that is being exported to, or imported as, a workspace directory.
type Folder struct {
	Path, Dir string
	// Subfolders has all that the export or the import reaches.
	Subfolders []string
	History    *History
}

// A Record is what is known of a folder. Its paths are those in the folder.
type Record struct {
	Folder
	regions map[string]*region // by subfolder, and "" is always one
}

// errChanged is for a record that is void.
var errChanged = errors.New("another export or import of the folder ran at the same time")

// withNotes calls do under the lock. If this user can have no notes it passes "", and returns why as unnoted.
func withNotes(do func(notes string) error) (unnoted, err error) {
	lock, unnoted := lockNotes()
	if unnoted != nil {
		return unnoted, do("")
	}
	defer lock.Close()
	return nil, do(lock.Name())
}

// Read returns a folder's record, which may know nothing.
func (f Folder) Read() (r *Record, err error) {
	_, err = withNotes(func(notes string) (err error) {
		r, err = f.read(notes)
		return err
	})
	return r, err
}

func (f Folder) read(notes string) (*Record, error) {
	top, err := filepath.Abs(f.Path)
	if err == nil {
		top, err = filepath.EvalSymlinks(top)
	}
	if err != nil {
		return nil, err
	}
	outermost, err := readTop(notes, top, f.Dir)
	if err != nil {
		return nil, err
	}
	r := &Record{f, map[string]*region{"": outermost}}
	for _, sub := range slices.Sorted(slices.Values(f.Subfolders)) {
		if found, err := readRegion(notes, filepath.Join(top, sub), path.Join(f.Dir, sub)); err != nil {
			return nil, err
		} else if found != nil {
			above, _ := r.nearest(sub)
			found.placeUnder(above)
			r.regions[sub] = found
		}
	}
	for sub, found := range r.regions {
		found.own = f.History.find(found.targets, path.Join(f.Dir, sub))
	}
	return r, nil
}

// IsForeign reports whether someone else has marked the folder, or it is a copy.
func (r *Record) IsForeign() bool { return r.regions[""].foreign }

// holders yields the regions that a path is in, nearest first, with its name in each.
func (r *Record) holders(name string) iter.Seq2[*region, string] {
	return func(yield func(*region, string) bool) {
		for sub := Parent(name); ; sub = Parent(sub) {
			if found := r.regions[sub]; found != nil {
				if inner, _ := within(name, sub); !yield(found, inner) {
					return
				}
			}
			if sub == "" {
				return
			}
		}
	}
}

func (r *Record) nearest(name string) (found *region, inner string) {
	for found, inner = range r.holders(name) {
		break
	}
	return found, inner
}

// Base returns what the folder held at a path when that was last exported or imported, or Unknown.
func (r *Record) Base(name string) File {
	found, inner := r.nearest(name)
	return found.own.base(inner)
}

// Listed returns the paths at which the record has a file, or does not know.
func (r *Record) Listed() (names []string) {
	for sub, found := range r.regions {
		for quoted := range found.own.Files {
			name, _ := api.UnquotePath(quoted)
			names = append(names, path.Join(sub, name))
		}
	}
	return names
}

func (r *Record) set(name string, file File) {
	for holder, inner := range r.holders(name) {
		holder.own.set(inner, file)
	}
}

// An Import is one that has committed.
type Import struct {
	Version uint64
	// Files has what the folder held at each path that the workspace has taken, or had already.
	Files map[string]File
	// Whole says that the record now accounts for each of the folder's files.
	Whole bool
	// Landed says that the workspace has changed.
	Landed bool
}

// Imported adds an import, which was planned from this record.
func (r *Record) Imported(done Import) error {
	return errors.Join(withNotes(func(notes string) (err error) {
		now, err := r.read(notes)
		if err != nil {
			return err
		}
		for sub, found := range now.regions {
			if before := r.regions[sub]; found.foreign && (before == nil || before.mark != found.mark || !before.foreign && before.mark != "") {
				found.mark, err = markAnew(found.folder), errChanged
			}
		}
		if err != nil {
			return err
		}
		for name, file := range done.Files {
			if base := now.Base(name); base != file && base != r.Base(name) {
				file = Unknown // another program has noted something else meanwhile
			}
			now.set(name, file)
		}
		defer prune(notes)
		changed := done.Landed || now.regions[""].mark == ""
		for _, found := range now.regions {
			if done.Landed || found.mark == "" {
				found.mark = markAnew(found.folder)
			}
		}
		err = now.tellAbove(notes, done.Version, slices.Collect(maps.Keys(done.Files)), nil, changed)
		for _, found := range now.regions {
			if done.Whole {
				found.complete()
			}
			err = errors.Join(err, found.write(notes, done.Version))
		}
		return err
	}))
}

// BeginExport voids a folder's record, before any file is replaced, and returns what it was.
func (f Folder) BeginExport() (r *Record, err error) {
	_, err = withNotes(func(notes string) (err error) {
		if r, err = f.read(notes); err != nil {
			return err
		}
		for _, found := range r.regions {
			before := found.mark
			if found.mark = markAnew(found.folder); found.mark == before {
				err = errors.Join(err, found.writeTargets(notes, []*target{}))
			}
		}
		return err
	})
	return r, err
}

// An Export is one that has ended, perhaps by breaking off.
type Export struct {
	Version uint64
	Written map[string]File
	// Whole says that all of a directory has been written. Found then has the files that the folder had before.
	Whole bool
	Found []string
}

// EndExport saves the record that BeginExport returned, with what has been written since.
func (r *Record) EndExport(done Export) error {
	names := slices.Collect(maps.Keys(done.Written))
	if done.Whole {
		names = slices.Concat(names, done.Found, r.Listed())
		left := map[string]File{}
		for _, name := range done.Found {
			left[name] = r.Base(name)
		}
		for _, found := range r.regions {
			found.own.Whole, found.own.Files = true, map[string]File{}
		}
		for name, file := range left {
			r.set(name, file)
		}
	}
	for name, file := range done.Written {
		r.set(name, file)
		for holder, inner := range r.holders(name) {
			holder.doubt(inner, file)
		}
	}
	return errors.Join(withNotes(func(notes string) (err error) {
		regions := slices.Collect(maps.Values(r.regions))
		disturbed := slices.ContainsFunc(regions, func(found *region) bool { return markOf(found.folder) != found.mark })
		defer prune(notes)
		for _, found := range regions {
			// An import that began meanwhile may have noted half of the export, under the present mark.
			found.mark = markAnew(found.folder)
		}
		if err = r.tellAbove(notes, done.Version, names, done.Written, true); disturbed {
			return errChanged
		}
		for _, found := range regions {
			err = errors.Join(err, found.write(notes, done.Version))
		}
		return err
	}))
}
