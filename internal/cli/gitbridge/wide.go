package gitbridge

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// Wide directories
//
// fast-import finds a name by looking through its directory, so a commit that changes 100,000 names in one takes half
// a minute. Where a commit changes something at or under wideChanges names of one directory, fast-import works out
// each of those entries alone, git mktree joins them with the others, and the commit takes the finished tree.
const wideChanges = 4096

// The entries are worked out one after the other at benchPath, in a commit to benchRef that is thrown away.
const benchRef, benchPath = "refs/branchyard/bench", "entry"

// buildWideDirs replaces the changes under each wide directory with its tree. With fresh set, the commit starts from nothing.
func (s *stream) buildWideDirs(changes []treeChange, fresh bool) (left []treeChange, err error) {
	wide := wideDirs(changes)
	if len(wide) == 0 {
		return changes, nil
	}
	if err := s.checkpoint(); err != nil {
		return nil, err
	}
	// A change goes to the nearest wide directory above it.
	assign := func(change treeChange) {
		for at := change.path; at != ""; at = keys.Parent(at) {
			if byName := wide[keys.Parent(at)]; byName != nil {
				name := path.Base(at)
				change.path = benchPath + change.path[len(at):]
				byName[name] = append(byName[name], change)
				return
			}
		}
		left = append(left, change)
	}
	for _, change := range changes {
		assign(change)
	}
	for _, dir := range slices.Backward(slices.Sorted(maps.Keys(wide))) { // each before those above it
		entries := map[string]string{}
		if previous := s.previous(); previous != "" && !fresh {
			if entries, err = s.repo.listTree(previous, dir); err != nil {
				return nil, err
			}
		}
		if err := s.changeEntries(entries, wide[dir]); err != nil {
			return nil, err
		}
		id, err := s.repo.makeTree(entries)
		if err != nil {
			return nil, err
		}
		assign(treeChange{path: dir, mode: treeMode, id: id})
	}
	return left, nil
}

// wideDirs returns an empty table of changes by name for each wide directory.
func wideDirs(changes []treeChange) map[string]map[string][]treeChange {
	if len(changes) < wideChanges {
		return nil
	}
	wide, counted, names := map[string]map[string][]treeChange{}, map[string]bool{"": true}, map[string]int{}
	for _, change := range changes {
		for at := change.path; !counted[at]; at = keys.Parent(at) {
			dir := keys.Parent(at)
			counted[at] = true
			if names[dir]++; names[dir] == wideChanges {
				wide[dir] = map[string][]treeChange{}
			}
		}
	}
	return wide
}

// changeEntries applies to a directory's entries the changes of each name, whose paths start with benchPath.
func (s *stream) changeEntries(entries map[string]string, byName map[string][]treeChange) error {
	fmt.Fprintf(s.out, "commit %s\ncommitter <> 0 +0000\ndata 0\n", benchRef)
	// Few enough at a time that their answers fit in the pipe.
	for names := range slices.Chunk(slices.Sorted(maps.Keys(byName)), 32) {
		for _, name := range names {
			if old := strings.Fields(entries[name]); len(old) > 0 {
				fmt.Fprintln(s.out, "M", old[0], old[2], benchPath)
			}
			writeChanges(s.out, byName[name])
			fmt.Fprintf(s.out, "ls %q\ndeleteall\n", benchPath)
		}
		for _, name := range names {
			answer, err := s.answer()
			if err != nil {
				return err
			}
			var exists bool
			if entries[name], _, exists = strings.Cut(answer, "\t"); !exists {
				delete(entries, name)
			}
		}
	}
	fmt.Fprintf(s.out, "\nreset %s\n\n", benchRef)
	return nil
}

// checkpoint makes everything so far visible to other git commands.
func (s *stream) checkpoint() error {
	if err := s.writeHeld(); err != nil {
		return err
	}
	fmt.Fprintln(s.out, "checkpoint\nprogress done")
	_, err := s.answer()
	return err
}

// listTree returns the mode, type and id of each name in a commit's directory.
func (r repository) listTree(commit, dir string) (map[string]string, error) {
	listing, err := r.run("ls-tree", "-z", "--full-tree", commit, "--", cmp.Or(dir, ".")+"/")
	entries := map[string]string{}
	for line := range strings.SplitSeq(listing, "\x00") {
		if object, name, found := strings.Cut(line, "\t"); found {
			entries[path.Base(name)] = object
		}
	}
	return entries, err
}

// makeTree stores a directory with such entries, and returns its id.
func (r repository) makeTree(entries map[string]string) (string, error) {
	var input strings.Builder
	for name, object := range entries {
		input.WriteString(object + "\t" + name + "\x00")
	}
	return r.feed(input.String(), "mktree", "-z", "--missing")
}
