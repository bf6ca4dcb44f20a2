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

// In a sparse checkout git writes nothing outside the cone, and overwrites untracked files with only a warning. So a command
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

// staysInCone reports whether the command's sources are known, and it can write only tracked files and new ones in the cone.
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
	merges, untracked := len(roots) > atBase, map[string]bool{}
	for _, path := range slices.Concat(c.reply.Untracked, c.reply.Ignored) {
		path = strings.TrimSuffix(path, "/")
		if _, name := splitPath(path); merges && strings.Contains(strings.TrimRight(name, "~"), "~") {
			return false // a merge may put a conflict's side at such a name
		}
		untracked[path] = true
	}
	if merges && !c.isAsHead(s, changes) { // the index is one side of the merge
		return false
	}
	w, way := walk{Repository: c.Repository}, replay{from: len(roots) - len(c.Replayed), lasting: cone{}}
	return w.agreeOutside(s.cone, "", roots, func(path string, nodes []gitformat.Node) bool {
		if len(c.Replayed) > 0 {
			way.note(path, nodes)
		} else if merges && mayBeRenamed(nodes) {
			return false
		}
		if s.cone[path] && (len(changes[path]) > 0 || slices.ContainsFunc(nodes, isFile)) { // a directory may replace a file, or the reverse
			return false
		}
		return !untracked[path] || !slices.ContainsFunc(nodes[atHead:], func(node gitformat.Node) bool { return node.Mode != 0 })
	}) && !slices.ContainsFunc(way.shared, func(dir string) bool { return !way.lasting[dir] })
}

func isFile(node gitformat.Node) bool { return node.Mode != 0 && !node.IsTree() }

// A replay stands in for mayBeRenamed in a rebase, whose later merges have a side that is no commit yet.
type replay struct {
	// from is the position of the first replayed commit.
	from int
	// shared are the directories that both sides change, and lasting those with a file that every commit has.
	shared  []string
	lasting cone
}

func (r *replay) note(path string, nodes []gitformat.Node) {
	isNoFile := func(node gitformat.Node) bool { return !isFile(node) }
	switch all := nodes[atHead:]; {
	case !slices.ContainsFunc(all, isNoFile) || allEqual(all) && all[0].IsTree():
		r.lasting.add(keys.Parent(path))
	case slices.ContainsFunc(all, gitformat.Node.IsTree) &&
		!allEqual(nodes[atTheirs:r.from]) && !allEqual(slices.Concat(nodes[r.from:], nodes[atBase:atBase+1])):
		r.shared = append(r.shared, path)
	}
}

// mayBeRenamed reports whether one side of a merge has removed a directory that the other has changed. Git may then move the
// new files in it to paths that no side has.
func mayBeRenamed(nodes []gitformat.Node) bool {
	base, ours, theirs := nodes[atBase], nodes[atHead], nodes[atTheirs]
	return base.IsTree() && ours.IsTree() != theirs.IsTree() && ours != base && theirs != base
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
