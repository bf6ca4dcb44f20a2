package gitrepo

import (
	"fmt"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// checkStashes refuses to check out whole directories from a stash that is older than the repository's last move.
// A stash stays on its old commit, so that applying it is a merge. Its tree therefore lacks what has landed since.
func (c *call) checkStashes(current *state, named []gitformat.ID) error {
	if !c.ChecksOut || c.Parents {
		return nil
	}
	for _, id := range named {
		stash, err := c.readCommit(id)
		if err != nil || len(stash.Parents) < 2 || !c.isLocal(id) || !current.superseded[stash.Parents[0]] {
			continue
		}
		onlyFiles, err := c.namesOnlyFiles(stash.Tree)
		if err != nil {
			return err
		}
		if !onlyFiles {
			const why = "the branch has taken in other runs' commits since the stash %.7s, and this would undo them"
			return fmt.Errorf(why+". Use git stash apply, or name single files: %w", id, syscall.EINVAL)
		}
	}
	return nil
}

// namesOnlyFiles reports whether the command names a file of a tree, and none of its directories.
func (c *call) namesOnlyFiles(root gitformat.ID) (found bool, err error) {
	for _, path := range c.Paths {
		node := gitformat.Node{Mode: gitformat.ModeTree, ID: root}
		for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' }) {
			_, dir := node.Split()
			tree, err := c.readTree(dir)
			if err != nil {
				return false, err
			}
			node = tree[name]
		}
		if node.IsTree() {
			return false, nil
		}
		found = found || node.Mode != 0
	}
	return found, nil
}
