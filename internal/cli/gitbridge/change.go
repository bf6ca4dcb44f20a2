package gitbridge

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
)

// A treeChange puts a blob, a tree or a submodule at a path, or with no mode removes the path.
type treeChange struct {
	path string
	mode uint32
	// A new blob is named by its mark, and anything else by its id.
	mark int
	id   string
}

func (c treeChange) String() string {
	switch {
	case c.mode == 0:
		return "D " + quote(c.path)
	case c.id != "":
		return fmt.Sprintf("M %o %s %s", c.mode, c.id, quote(c.path))
	}
	return fmt.Sprintf("M %o :%d %s", c.mode, c.mark, quote(c.path))
}

// inOrder puts blobs last, so that each comes after the removal of what was in its way. Before them, a path comes
// before those under it, so that a tree neither brings back what was removed nor is removed with the file that it replaces.
func inOrder(a, b treeChange) int {
	return cmp.Or(cmp.Compare(min(a.mark, 1), min(b.mark, 1)), strings.Compare(a.path, b.path), cmp.Compare(a.mode, b.mode))
}

// writeChanges sorts the changes of one commit, and writes them for fast-import.
func writeChanges(out io.Writer, changes []treeChange) {
	slices.SortFunc(changes, inOrder)
	for _, change := range changes {
		fmt.Fprintln(out, change)
	}
}
