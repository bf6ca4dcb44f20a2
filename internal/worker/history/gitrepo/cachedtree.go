package gitrepo

import (
	"maps"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// cachedTree returns the trees of the sorted entries under a prefix. A directory that is as in HEAD has the id that it
// has there. Git would hash it anew, and then take an unchanged tree for another. The rest have an id only if made is
// not nil, to which their objects are then added.
func (r *Repository) cachedTree(
	prefix string, entries []gitformat.Entry, inHead gitformat.ID, made files,
) gitformat.CachedTree {
	cached := gitformat.CachedTree{Entries: len(entries), Children: map[string]gitformat.CachedTree{}}
	head, _ := r.readTree(inHead) // without it, git does the work
	tree, settled := make(gitformat.Tree, len(head)), true
	for len(entries) > 0 {
		first, count := entries[0], 1
		name, _, isDir := strings.Cut(first.Path[len(prefix):], "/")
		switch {
		case first.IsTree() && first.Path == prefix+name+"/":
			cached.Children[name] = gitformat.CachedTree{ID: first.ID, Entries: 1}
		case isDir:
			dir := prefix + name + "/"
			for count < len(entries) && strings.HasPrefix(entries[count].Path, dir) {
				count++
			}
			_, child := head[name].Split()
			cached.Children[name] = r.cachedTree(dir, entries[:count], child, made)
			first = gitformat.Entry{Node: gitformat.Node{Mode: gitformat.ModeTree, ID: cached.Children[name].ID}}
		}
		settled = settled && first.ID != gitformat.ID{} && first.Stage == 0 && !first.IntentToAdd
		tree[name], entries = first.Node, entries[count:]
	}
	switch {
	case !settled:
	case len(head) > 0 && maps.Equal(tree, head):
		cached.ID = inHead
	case made != nil:
		cached.ID = addObject(made, gitformat.KindTree, tree.Encode())
	}
	return cached
}
