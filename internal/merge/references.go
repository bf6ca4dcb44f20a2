package merge

import (
	"slices"

	"github.com/branchyard/branchyard/internal/merge/format"
)

// Two edits to different entries of a lockfile can still break it: one removes or upgrades a package while the
// other starts to need it. These names turn that into a conflict. They leave versions out, because a version
// in a name would let two different upgrades both land, and would miss that a second version makes a bare
// reference ambiguous or changes what an install path resolves to.
//
//   - An entry that refers to a package reads the package and writes its users.
//     It need not, if it replaces an entry of its name that recorded the same range: whoever changes the
//     package has had to satisfy that.
//   - An entry that defines a package reads and writes the package, and reads its users if it had a definition.
//   - An edit that drops a reference and keeps the package reads one other entry that still refers to it,
//     so two edits cannot leave it unused between them.
//   - Where the file does not say what refers to what, every addition clashes with every removal.

const (
	additions = "the set of added entries, which may rely on removed ones"
	removals  = "the set of removed entries, which added ones may rely on"
)

func packageName(name string) string { return "the package " + name }

func usersOf(name string) string { return "the users of " + name }

// A graph is what a tree, or part of one, defines and refers to.
type graph struct {
	provides []string
	needs    []format.Need
}

type use struct {
	user string
	need format.Need
}

// target leaves what a need resolves to.
func target(need format.Need) format.Need {
	return format.Need{Package: need.Package, Which: need.Which}
}

func graphOf(node *format.Node) (g graph) {
	if node != nil {
		node.Walk(func(n *format.Node) {
			g.provides, g.needs = append(g.provides, n.Provides...), append(g.needs, n.Needs...)
		})
	}
	return g
}

func (c *comparison) addReferences(unstated bool) {
	defined := map[string]bool{}
	for _, name := range graphOf(c.before.root).provides {
		defined[name] = true
	}
	dropped := map[format.Need]bool{}
	inherited := map[use]bool{}
	for _, ch := range c.changes {
		for _, need := range graphOf(ch.old).needs {
			dropped[target(need)] = true
			if need.Range != "" && len(ch.old.Provides) > 0 {
				inherited[use{ch.old.Provides[0], need}] = true
			}
		}
	}
	for _, ch := range c.changes {
		added := graphOf(ch.new)
		var writes []string
		for _, name := range append(graphOf(ch.old).provides, added.provides...) {
			ch.Reads, writes = append(ch.Reads, packageName(name)), append(writes, packageName(name))
			if defined[name] {
				ch.Reads = append(ch.Reads, usersOf(name))
			}
		}
		for _, need := range added.needs {
			delete(dropped, target(need))
			if len(ch.new.Provides) == 0 || !inherited[use{ch.new.Provides[0], need}] {
				ch.Reads, writes = append(ch.Reads, packageName(need.Package)), append(writes, usersOf(need.Package))
			}
		}
		switch {
		case unstated && ch.old == nil && !ch.new.Repeats:
			ch.Reads, writes = append(ch.Reads, removals), append(writes, additions)
		case unstated && ch.new == nil && !ch.old.Repeats:
			ch.Reads, writes = append(ch.Reads, additions), append(writes, removals)
		}
		ch.Writes = append(ch.Writes, sortedSet(writes)...)
	}
	if len(dropped) > 0 {
		c.readRemainingUsers(nil, c.after.root, dropped)
	}
}

// readRemainingUsers makes the edit read, for each reference that it dropped, the first entry that still has it.
func (c *comparison) readRemainingUsers(parents []string, group *format.Node, dropped map[format.Need]bool) {
	for _, node := range group.Children {
		path := append(slices.Clip(parents), node.Key)
		for _, need := range node.Needs {
			if dropped[target(need)] {
				c.relied = append(append(c.relied, nameOf(path)), presences(parents)...)
				delete(dropped, target(need))
			}
		}
		c.readRemainingUsers(path, node, dropped)
	}
}
