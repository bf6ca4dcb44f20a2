package gitrepo

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// In a sparse checkout git writes nothing outside the cone, and only warns that a new entry overwrites a file. So a command
// that may fill the index from a commit keeps one only where that is shown to make no difference.

// Positions among the trees that are compared. A merge has them all.
const (
	atTip = iota
	atHead
	atTheirs
	atBase
)

// agreeOutside reports whether some trees have the tip's own id for each directory outside the cone, and pass a test in each
// inside it. Git then has nothing to write outside. One that has seen every file gives each directory its true id, and
// git 2.39 takes a sparse directory whose id is not HEAD's for a staged change.
func (w *walk) agreeOutside(c cone, dir string, ids []gitformat.ID, passes func(path string, nodes []gitformat.Node) bool) bool {
	trees, names, err := w.readTrees(dir, ids...)
	nodes, below := make([]gitformat.Node, len(ids)), make([]gitformat.ID, len(ids))
	for name := range names {
		for i, tree := range trees {
			nodes[i] = tree[name]
			_, below[i] = tree[name].Split()
		}
		path := keys.Child(dir, name)
		if !passes(path, nodes) || !c[path] && !allEqual(below) || c[path] && !w.agreeOutside(c, path, below, passes) {
			return false
		}
	}
	return err == nil
}

func allEqual[T comparable](list []T) bool {
	return !slices.ContainsFunc(list, func(item T) bool { return item != list[0] })
}

// staysAtHead reports whether the command takes files from no commit but HEAD, and those are all in the cone.
func (c *call) staysAtHead(s *state) bool {
	w, roots := walk{Repository: c.Repository}, []gitformat.ID{s.trunk.tip().root.id, c.treeOf(c.head())}
	return c.OnlyHead && w.agreeOutside(s.cone, "", roots, func(string, []gitformat.Node) bool { return true })
}

// staysInCone reports whether the command's sources are known, and it can only change or remove files of the index that
// are in the cone. It must add none: any program may make a file at that path while git runs.
func (c *call) staysInCone(s *state, changes staged) bool {
	if len(c.Sources) == 0 {
		return false
	}
	roots := []gitformat.ID{s.trunk.tip().root.id}
	for _, text := range slices.Concat([]string{c.head().String()}, c.Sources, c.Replayed) {
		id, _ := gitformat.ParseID(text)
		commit, err := c.readCommit(id)
		if err != nil || c.has(replacements+"/"+text) {
			return false
		}
		roots = append(roots, commit.Tree)
	}
	replays, merges := len(c.Replayed) > 0, len(roots) > atBase
	if merges && !c.isAsHead(s, changes) { // the index is one side of the merge
		return false
	}
	w := walk{Repository: c.Repository}
	return w.agreeOutside(s.cone, "", roots, func(path string, nodes []gitformat.Node) bool {
		indexed := kindOf(nodes[atTip])
		if entries, isStaged := changes[path]; isStaged && len(entries) == 0 {
			indexed = 0
		} else if isStaged {
			indexed = kindOf(entries[0].Node)
		}
		taken := nodes[atHead:]
		if merges && !replays && nodes[atTheirs] == nodes[atBase] {
			taken = taken[:1]
		}
		// A rebase may remove a file and add it again. Of two kinds, a merge puts one at a new name.
		return !slices.ContainsFunc(taken, func(node gitformat.Node) bool { return kindOf(node) != indexed && (replays || kindOf(node) != 0) })
	})
}

// kindOf tells a file, a link and a submodule apart. It is 0 for a directory, and for nothing.
func kindOf(node gitformat.Node) uint32 {
	const permissions = 0o777
	file, _ := node.Split()
	return file.Mode &^ permissions
}

func (c *call) isAsHead(s *state, changes staged) bool {
	entries, err := s.trunk.entries(changes, s.cone)
	head := c.treeOf(c.head())
	return err == nil && c.cachedTree("", entries, head, nil).ID == head
}

// checkCone fails a command that has changed the index outside the cone. That takes a tree which the agent has replaced,
// or a reference which another program moves between the question what it names and git's own look at it.
func (c *call) checkCone(t *trunk) error {
	if len(c.Sources) == 0 || c.Shape != gitcall.Sparse {
		return nil
	}
	index, errRead := c.read(gitcall.Index)
	entries, err := gitformat.ParseIndex(index)
	unwritten := c.newWidening(t, cone{})
	for _, entry := range entries {
		if dir := strings.TrimSuffix(entry.Path, "/"); entry.IsTree() {
			node, errNode := t.node(dir)
			_, landed := node.Split()
			err = errors.Join(err, errNode, unwritten.addDifferences(dir, entry.ID, landed))
		}
	}
	if len(unwritten.differing) > 0 {
		return fmt.Errorf("%q was not written, since a branch has just moved or a tree is replaced. `git status` shows how the files differ from HEAD",
			slices.Min(slices.Collect(maps.Keys(unwritten.differing))))
	}
	return errors.Join(errRead, err)
}
