package gitbridge

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/keys"
)

// Wide directories
//
// fast-import finds a name by looking through its directory, so a commit that changes 100,000 names in one takes half
// a minute. Where a commit changes wideChanges or more in one directory, git mktree builds that directory instead,
// from its last listing and the changes, and the commit takes the finished tree.
const wideChanges = 4096

const treeMode = 0o40000

// A treeChange puts a blob or a tree at a path, or with no mode removes the path.
type treeChange struct {
	path string
	mode int
	// A blob is named by its mark, and a tree by its id.
	mark int
	id   string
}

func (c treeChange) String() string {
	switch c.mode {
	case 0:
		return "D " + quote(c.path)
	case treeMode:
		return fmt.Sprintf("M %o %s %s", c.mode, c.id, quote(c.path))
	}
	return fmt.Sprintf("M %o :%d %s", c.mode, c.mark, quote(c.path))
}

// inOrder puts blobs last, so that each comes after the removal of what was in its way. Before them, a path comes
// before those under it, so that a tree neither brings back what was removed nor is removed with the file that it replaces.
func inOrder(a, b treeChange) int {
	return cmp.Or(cmp.Compare(min(a.mark, 1), min(b.mark, 1)), strings.Compare(a.path, b.path), cmp.Compare(a.mode, b.mode))
}

// buildWideDirs replaces the changes to each wide directory with its tree. With fresh set, the commit starts from nothing.
func (s *stream) buildWideDirs(changes []treeChange, fresh bool) ([]treeChange, error) {
	if len(changes) < wideChanges {
		return changes, nil
	}
	byDir := map[string][]treeChange{}
	for _, change := range changes {
		dir := keys.Parent(change.path)
		byDir[dir] = append(byDir[dir], change)
	}
	changes = changes[:0]
	for dir, within := range byDir {
		if len(within) >= wideChanges {
			var err error
			if within, err = s.buildDir(dir, within, fresh); err != nil {
				return nil, err
			}
		}
		changes = append(changes, within...)
	}
	return changes, nil
}

// buildDir returns a change that puts a directory's tree, and those of its changes that the tree leaves out.
func (s *stream) buildDir(dir string, changes []treeChange, fresh bool) (left []treeChange, err error) {
	var marks []int
	for _, change := range changes {
		if change.mark > 0 {
			marks = append(marks, change.mark)
		}
	}
	ids, err := s.checkpoint(marks)
	if err != nil {
		return nil, err
	}
	var listing string
	if previous := s.previous(); previous != "" && !fresh {
		if listing, err = s.repo.run("ls-tree", "-z", "--full-tree", previous, "--", ":(literal)"+cmp.Or(dir, ".")+"/"); err != nil {
			return nil, err
		}
	}
	entries := map[string]string{}
	for line := range strings.SplitSeq(listing, "\x00") {
		if object, name, found := strings.Cut(line, "\t"); found {
			entries[path.Base(name)] = object
		}
	}
	for _, change := range changes {
		switch name := path.Base(change.path); {
		case change.mark == 0:
			delete(entries, name)
		case strings.Contains(entries[name], " tree "):
			left = append(left, change) // It must come after that tree's own changes.
		default:
			entries[name] = fmt.Sprintf("%o blob %s", change.mode, ids[change.mark])
		}
	}
	var input strings.Builder
	for name, object := range entries {
		input.WriteString(object + "\t" + name + "\x00")
	}
	id, err := s.repo.feed(input.String(), "mktree", "-z", "--missing")
	return append(left, treeChange{path: dir, mode: treeMode, id: id}), err
}

// checkpoint makes everything so far visible to other git commands, and returns the id of each mark.
func (s *stream) checkpoint(marks []int) (map[int]string, error) {
	if err := s.writeHeld(); err != nil {
		return nil, err
	}
	fmt.Fprintln(s.out, "checkpoint\nprogress done")
	ids := map[int]string{}
	if _, err := s.answer(); err != nil {
		return nil, err
	}
	// Few enough at a time that their answers fit in the pipe.
	for group := range slices.Chunk(marks, 32) {
		for _, mark := range group {
			fmt.Fprintf(s.out, "get-mark :%d\n", mark)
		}
		for _, mark := range group {
			var err error
			if ids[mark], err = s.answer(); err != nil {
				return nil, err
			}
		}
	}
	return ids, nil
}
