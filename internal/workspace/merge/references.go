package merge

import (
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/merge/format"
)

// Two edits to different entries of a lockfile can still break it: one removes or upgrades a package while the
// other starts to need it. These names turn that into a conflict. They leave versions out, because a version
// in a name would let two different upgrades both land, and would miss that a second version makes a bare
// reference ambiguous or changes what an install path resolves to.
//
//   - An entry that refers to a package reads the package and writes its users.
//     It need not, if it replaces an entry of its name that recorded the same need with a range: whoever changes
//     the package has had to satisfy that.
//   - An entry that defines a package reads and writes the package, and reads its users.
//   - Whether a package is locked at all, and flags such as "dev", follow from every path that leads to it.
//     So two edits clash if each cuts a path to one package, and leaves the package for the sake of the others.
//
// doubts.go adds the names for what a file leaves unsaid.

func packageName(name string) string { return "the package " + name }

func usersOf(name string) string { return "the users of " + name }

func pathsTo(name string) string { return "the reasons for keeping " + name }

// The project's own needs decide which copy of a package its dependencies get as their peer.
func offersOf(name string) string { return "which copy of " + name + " the project offers as a peer" }

// A use is a need, and the package whose entry has it. The user is empty for the project itself.
type use struct {
	user string
	need format.Need
}

// target leaves what a need resolves to.
func target(need format.Need) format.Need {
	return format.Need{Package: need.Package, Which: need.Which}
}

// edge leaves what a use contributes to the paths through a graph.
func (u use) edge() use {
	u.need.Range = ""
	return u
}

// A graph is what a document's entries refer to.
type graph struct {
	// owners has, for each node that defines a package or lies in one that does, the outermost such node.
	owners map[*format.Node]*format.Node
	// needed lists the packages that each package needs, in any of its versions.
	needed  map[string][]string
	edges   map[use]bool
	targets map[format.Need]bool
}

func graphOf(root *format.Node) *graph {
	g := &graph{map[*format.Node]*format.Node{}, map[string][]string{}, map[use]bool{}, map[format.Need]bool{}}
	root.Walk(func(node *format.Node) {
		if len(node.Provides) > 0 && g.owners[node] == nil {
			node.Walk(func(part *format.Node) { g.owners[part] = node })
		}
		for _, need := range node.Needs {
			if need.Weak {
				continue
			}
			g.edges[use{g.userOf(node), need}.edge()], g.targets[target(need)] = true, true
			if owner := g.owners[node]; owner != nil {
				for _, name := range owner.Provides {
					g.needed[name] = append(g.needed[name], need.Package)
				}
			}
		}
	})
	return g
}

func (g *graph) userOf(node *format.Node) string {
	if owner := g.owners[node]; owner != nil {
		return owner.Provides[0]
	}
	return ""
}

// contents returns what a node, which may be nil, and its parts define and refer to.
func (g *graph) contents(node *format.Node) (provides []string, uses []use) {
	if node != nil {
		node.Walk(func(n *format.Node) {
			provides = append(provides, n.Provides...)
			for _, need := range n.Needs {
				uses = append(uses, use{g.userOf(n), need})
			}
		})
	}
	return provides, uses
}

// closure returns these packages and all that they lead to, sorted.
func (g *graph) closure(names []string) []string {
	reached := map[string]bool{}
	for queue := slices.Clone(names); len(queue) > 0; queue = queue[1:] {
		if name := queue[0]; !reached[name] {
			reached[name], queue = true, append(queue, g.needed[name]...)
		}
	}
	return slices.Sorted(maps.Keys(reached))
}

func (c *comparison) addReferences(before, after *graph) {
	inherited := map[use]bool{}
	for _, ch := range c.changes {
		_, uses := before.contents(ch.old)
		for _, u := range uses {
			inherited[u] = u.need.Range != "" && len(ch.old.Provides) > 0
		}
	}
	for _, ch := range c.changes {
		if !c.spend() {
			return
		}
		removed, oldUses := before.contents(ch.old)
		added, newUses := after.contents(ch.new)
		var writes, cut []string
		for _, name := range append(removed, added...) {
			ch.Reads, writes = append(ch.Reads, packageName(name), usersOf(name)), append(writes, packageName(name))
		}
		kept := make(map[use]bool, len(newUses))
		for _, u := range newUses {
			if kept[u.edge()] = true; u.need.Weak && !inherited[u] {
				ch.Reads = append(ch.Reads, offersOf(u.need.Package))
			} else if owner := after.owners[ch.new]; !u.need.Weak && (len(ch.new.Provides) == 0 || owner == nil || owner.Own) {
				writes = append(writes, offersOf(u.need.Package))
			}
			if len(ch.new.Provides) == 0 || !inherited[u] {
				ch.Reads, writes = append(ch.Reads, packageName(u.need.Package)), append(writes, usersOf(u.need.Package))
			}
		}
		for _, u := range oldUses {
			// One of the project's own packages may drop a need that another of them keeps.
			if (u.user == "" || !after.edges[u.edge()]) && after.targets[target(u.need)] && !u.need.Weak && !kept[u.edge()] {
				cut = append(cut, u.need.Package)
			}
		}
		for _, name := range before.closure(cut) {
			ch.Reads, writes = append(ch.Reads, pathsTo(name)), append(writes, pathsTo(name))
		}
		c.spend(writes...)
		ch.Writes = append(ch.Writes, sortedSet(writes)...)
	}
}
