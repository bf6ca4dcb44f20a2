package exported

import (
	"cmp"
	"errors"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// The regions above a folder
//
// A folder that is no region yet knows what the nearest above it does. And that one answers for the folder's paths again
// once the folder is renamed or made anew, so each export and import brings it up to date, or voids it if it is another user's.

// An outer is a region, and the path in it of the folder at hand.
type outer struct {
	*region
	sub string
}

// readAbove returns the regions above a folder, nearest first.
func readAbove(notes, folder, dir string) (all []outer, err error) {
	for sub := ""; folder != filepath.Dir(folder); {
		folder, dir, sub = filepath.Dir(folder), Parent(dir), path.Join(filepath.Base(folder), sub)
		if found, err := readRegion(notes, folder, dir); err != nil {
			return nil, err
		} else if found != nil {
			all = append(all, outer{found, sub})
		}
	}
	for i := len(all) - 2; i >= 0; i-- {
		all[i].placeUnder(all[i+1].region)
	}
	return all, nil
}

// readTop makes a region of any folder.
func readTop(notes, folder, dir string) (*region, error) {
	r, err := readRegion(notes, folder, dir)
	above, errAbove := readAbove(notes, folder, dir)
	if err := cmp.Or(err, errAbove); err != nil || len(above) == 0 {
		return cmp.Or(r, &region{folder: folder}), err
	}
	if r == nil {
		r = &region{folder: folder}
		for _, t := range above[0].targets {
			r.targets = append(r.targets, t.beneath(above[0].sub))
		}
	}
	r.placeUnder(above[0].region)
	return r, nil
}

// placeUnder voids a region if another export has been copied over the one above, which leaves its own mark alone.
func (r *region) placeUnder(above *region) {
	if r.above = above; above.foreign && !continues(above.mark, r.aboveMark) {
		r.foreign, r.targets = true, nil
	}
}

// tellAbove passes the record of some paths to the regions above. Written has the files that an export has put there,
// and changed says that the folder has a new mark.
func (r *Record) tellAbove(notes string, version uint64, names []string, written map[string]File, changed bool) error {
	top := r.regions[""]
	above, err := readAbove(notes, top.folder, r.Dir)
	for _, o := range slices.Backward(above) { // each notes the mark of the one above it
		if top.above = o.region; changed {
			o.mark = touch(o.folder, o.mark)
		}
		if o.foreign {
			continue
		}
		for name, file := range written {
			o.doubt(path.Join(o.sub, name), file)
		}
		dir, leadsHere := strings.CutSuffix("/"+r.Dir, "/"+o.sub)
		if !leadsHere {
			err = errors.Join(err, o.writeTargets(notes, o.targets))
			continue
		}
		o.own = r.History.find(o.targets, strings.TrimPrefix(dir, "/"))
		for _, name := range names {
			o.own.set(path.Join(o.sub, name), r.Base(name))
		}
		err = errors.Join(err, o.write(notes, version))
	}
	return err
}
