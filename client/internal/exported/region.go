package exported

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/branchyard/branchyard/api"
)

// keptTargets is how many workspace directories a note remembers.
const keptTargets = 32

// A region is a folder that has a mark or a note. It answers for all beneath it but other regions.
type region struct {
	folder, mark string
	// foreign says that someone else has marked it, or that it is a copy. Nothing is known of it then.
	foreign bool
	targets []*target // the newest last
	// own is the one for the export or the import at hand.
	own *target
	// above is the nearest region above, if any, and aboveMark the mark that it had when this was noted.
	above     *region
	aboveMark string
}

// readRegion returns nil for a folder that is none. Notes is "" for a user who can have none, and dir is what the folder is likely to stand for.
func readRegion(notes, folder, dir string) (*region, error) {
	r := &region{folder: folder, mark: markOf(folder)}
	if notes != "" {
		name, err := nameOf(folder, everyDir)
		var noted header
		if err == nil {
			r.targets, err = readListed(filepath.Join(notes, name), &noted)
		}
		if isMissing(err) {
			r.targets, err = readFirstFormat(notes, folder, r.mark, dir)
			noted.Mark = r.mark
		}
		if r.aboveMark = noted.Above; err != nil || r.targets != nil && noted.Mark == r.mark {
			return r, err
		}
	}
	if r.mark == "" && r.targets == nil {
		return nil, nil
	}
	r.foreign, r.targets = true, nil
	return r, nil
}

// readFirstFormat reads a note of release 0.6. It has one target, whose files are named as in the workspace. The export of a whole directory
// put that target in the mark, and a note that lacks it is void, or was made for what looked like a copy.
func readFirstFormat(notes, folder, mark, dir string) ([]*target, error) {
	var marked, noted target
	if mark != "" {
		if json.Unmarshal([]byte(mark), &marked) != nil {
			return nil, nil //nolint:nilerr // it is a mark of today's kind
		}
		dir, _ = api.UnquotePath(marked.Dir)
	}
	name, err := nameOf(folder, dir)
	if err == nil {
		err = readNote(filepath.Join(notes, name), nil, &noted, &noted.Files)
	}
	if isMissing(err) {
		return nil, nil
	} else if err != nil || noted.Whole != (mark != "") || noted.Whole && (noted.Cluster != marked.Cluster || noted.Version != marked.Version) {
		return nil, err
	}
	noted.Files = filesBeneath(noted.Files, dir)
	return []*target{&noted}, nil
}

// doubt keeps a file that an export has written from passing for the person's change, in any target that had another.
func (r *region) doubt(name string, written File) {
	for _, t := range r.targets {
		if t.base(name) != written {
			t.set(name, Unknown)
		}
	}
}

// complete notes that the folder has no file at a path that is not listed, nor at an unknown one that has gone since.
func (r *region) complete() {
	r.own.Whole = true
	maps.DeleteFunc(r.own.Files, func(quoted string, file File) bool {
		if file != Unknown {
			return false
		}
		name, _ := api.UnquotePath(quoted)
		_, err := os.Lstat(filepath.Join(r.folder, name))
		return isMissing(err)
	})
}

// write saves the region, whose own target is now as of a version.
func (r *region) write(notes string, version uint64) error {
	r.own.Version = max(r.own.Version, version)
	targets := slices.DeleteFunc(slices.Clone(r.targets), func(t *target) bool { return t.History == r.own.History && t.Dir == r.own.Dir })
	targets = append(targets[max(len(targets)+1-keptTargets, 0):], r.own)
	for _, t := range targets {
		t.compact()
	}
	return r.writeTargets(notes, targets)
}

func (r *region) writeTargets(notes string, targets []*target) error {
	name, err := nameOf(r.folder, everyDir)
	if err != nil || notes == "" {
		return err
	}
	first := header{Folder: api.QuotePath(r.folder), Mark: r.mark, Above: cmp.Or(r.above, &region{}).mark, Dir: everyDir}
	return writeNote(filepath.Join(notes, name), first, targets)
}
