package branch

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// ScratchFolders are folders that a check has made, and that git ignores whole, each with the number of its files.
// Nothing in them lands or is shown to a later check, so what stands for a check that has ended can do without that.
type ScratchFolders map[string]int

// Around returns the one that a path lies under, or "".
func (s ScratchFolders) Around(path string) string {
	for path != "" {
		if path = keys.Parent(path); s[path] > 0 {
			break
		}
	}
	return path
}

// ScratchFolders returns those of a check that has ended.
func (c *Checkout) ScratchFolders() (ScratchFolders, error) {
	b := c.branch
	return call(b, nil, "list the changes in", ".", func() (ScratchFolders, error) {
		scratch, ignored, err := b.findScratch()
		if err != nil || len(scratch) == 0 {
			return nil, err
		}
		// One repository's files may decide what is scratch in another folder.
		if trees, err := findWorkTrees(b); err != nil || len(trees.byDir) > 1 {
			return nil, err
		}
		candidates, folders := ScratchFolders{}, ScratchFolders{}
		for _, name := range ignored.Names {
			if dir, isDir := strings.CutSuffix(name, "/"); isDir && c.hasMade(dir) {
				candidates[dir] = 1
			}
		}
		var landing []string
		for _, e := range b.entries {
			if dir := candidates.Around(e.path); dir != "" && scratch[e] {
				folders[dir]++
			} else if dir != "" && e.file != nil { // it was moved there, or added by force
				landing = append(landing, dir)
			}
		}
		for _, dir := range landing {
			delete(folders, dir)
		}
		return folders, nil
	})
}

// hasMade reports whether a folder is the check's, with nothing of the trunk's or the run's under it.
func (c *Checkout) hasMade(dir string) bool {
	e := c.branch.paths[dir]
	return e.bare() && e.dir && c.typeBefore(dir) == 0 && !c.branch.inOwnGitDir(dir)
}

var errNotScratch = errors.New("a folder that was left out is not scratch here")

// LeaveOut follows the Writes of another checkout, but for those under its ScratchFolders. It fails unless they would
// be scratch here too, and makes the reads that sealing would to find that out.
func (c *Checkout) LeaveOut(folders ScratchFolders) error {
	if len(folders) == 0 {
		return nil
	}
	b := c.branch
	return b.do(nil, "list the changes in", ".", func() error {
		defer b.liftQuota()()
		trees, err := findWorkTrees(b)
		if err != nil {
			return err
		}
		for _, dir := range slices.Sorted(maps.Keys(folders)) {
			name, err := trees.byDir[""].rules.IgnoresDir(dir)
			if err != nil {
				return err
			} else if name == "" || len(trees.byDir) > 1 || !c.hasMade(dir) {
				return errNotScratch
			}
			b.leftOut = Ignored{b.leftOut.Files + folders[dir], append(slices.Clip(b.leftOut.Names), name)}
		}
		return nil
	})
}
