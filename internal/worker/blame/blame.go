// Package blame guesses from a failed check's output which of the changes in it are at fault. It knows no language, only
// that tools give a file with a line's number, or a path on a line that says FAIL. See journal/naming-suspects.md.
package blame

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The second group is for a.go:12, a.ts(12,3) and "a.py", line 12.
var pathLike = regexp.MustCompile(`([\pL\pN_./@+-]+)((?::|\(|", line )\d)?`)

// A file that more changes than this share, such as a lockfile, says no more of them than a folder would.
const mostEditors = 4

// Of returns the serials of the cargoes whose files the output names, in that order. If there are none, it returns as
// near those that change a folder which it names, or which has a file that it names.
func Of(output string, cargoes []*pb.Cargo) (named, near []uint64) {
	files, folders := index{}, index{}
	for _, cargo := range cargoes {
		for _, m := range cargo.Mutations {
			if m.Op <= pb.Mutation_DELETE_FILE {
				files.add(m.Key, cargo.Serial)
				folders.add(path.Dir(m.Key), cargo.Serial)
			}
		}
	}
	for _, place := range placesIn(output) {
		if near = folders.find(near, place); len(files.find(nil, place)) > mostEditors {
			near = files.find(near, place)
		} else {
			named = files.find(named, place)
		}
		if path.Ext(place) != "" && strings.Contains(place, "/") {
			near = folders.find(near, path.Dir(place))
		}
	}
	if len(named) > 0 {
		return named, nil
	}
	return nil, near
}

func placesIn(output string) (places []string) {
	known := map[string]bool{}
	for line := range strings.Lines(output) {
		fails := strings.Contains(line, "FAIL")
		for _, match := range pathLike.FindAllStringSubmatch(line, -1) {
			if place := path.Clean("/" + match[1])[1:]; (fails || match[2] != "") && !known[place] {
				places, known[place] = append(places, place), true
			}
		}
	}
	return places
}

// An index has changes by the last part of their paths.
type index map[string][]change

type change struct {
	path   string
	serial uint64
}

func (x index) add(name string, serial uint64) {
	x[path.Base(name)] = append(x[path.Base(name)], change{name, serial})
}

// find adds the changes at a place, which a tool may give from a folder above the workspace or from one within it.
func (x index) find(serials []uint64, place string) []uint64 {
	for _, c := range x[path.Base(place)] {
		if (strings.HasSuffix("/"+place, "/"+c.path) || strings.HasSuffix(c.path, "/"+place)) && !slices.Contains(serials, c.serial) {
			serials = append(serials, c.serial)
		}
	}
	return serials
}
