package merge

import "github.com/branchyard/branchyard/internal/workspace/merge/format"

func routesTo(name string) string { return doubt + "in which order the tool reaches " + name }

func hoistingOf(name string) string { return doubt + "which version of " + name + " is hoisted" }

// doubtHoisting serves a tool that installs at the top whichever version of a package it reaches first. A need that
// comes or goes can change that order for all that it leads to. That matters for a package with several copies.
func (c *comparison) doubtHoisting(before, after *graph) {
	copiesBefore, copiesAfter := before.copies(), after.copies()
	for _, ch := range c.changes {
		for _, name := range sortedSet(append(before.reach(ch.old), after.reach(ch.new)...)) {
			if !c.spend(name) {
				return
			}
			ch.clash(hoistingOf(name), routesTo(name))
			if max(copiesBefore[name], copiesAfter[name]) > 1 {
				ch.clash(routesTo(name), hoistingOf(name))
			}
		}
	}
}

// copies counts the entries that define each package.
func (g *graph) copies() map[string]int {
	counts := map[string]int{}
	for node, owner := range g.owners {
		if node == owner {
			counts[node.Provides[0]]++
		}
	}
	return counts
}

// reach returns the packages that a node defines or leads to.
func (g *graph) reach(node *format.Node) []string {
	names, uses := g.contents(node)
	for _, u := range uses {
		names = append(names, u.need.Package)
	}
	return g.closure(names)
}
